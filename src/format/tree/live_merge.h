// One live merge, as a change that an origin can draft on whatever head it meets. So it rides in a
// batch of appends, and holds none of them up.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "format/file_entry.h"
#include "format/root.h"
#include "format/tree/page.h"

namespace lacuna::format {

struct LiveMerge {
  std::string first_input;
  uint64_t inputs = 0;
  Digest basis;  // of the table's columns and the inputs, but not of their marks
  FileEntry output;

  // `inputs` are neighbours in `root`, and `output` has all their stored rows, in order.
  static LiveMerge Of(const Root& root, std::span<const FileEntry> inputs, FileEntry output);

  // Whether the bytes claim to be one.
  static bool Is(std::string_view bytes);
  // Fails with kCorrupt.
  static Result<LiveMerge> Parse(std::string_view bytes);
  std::string Encode() const;
};

// `draft` is the version after `head`, so far with the same contents. The output gets the marks
// that its inputs have by now. Returns the new pages. Fails with kConflict (table_changed) unless
// the table is live, and has the same columns and the same inputs, side by side.
Result<std::vector<PagePtr>> ApplyLiveMerge(const LiveMerge& merge, const Root& head,
                                            PageSource& pages, Root& draft);

// The marks of a file that has all the stored rows of these, in order.
Marks JoinedMarks(std::span<const FileEntry> files);

}  // namespace lacuna::format
