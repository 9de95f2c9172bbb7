// Standard input as `feed` reads it.
#pragma once

#include <arrow/io/stdio.h>
#include <arrow/type_fwd.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "base/clock.h"

namespace lacuna::cli {

// An Arrow stream has no checksum. If a source dies inside a batch and the next writes to the same
// pipe, its bytes fill that batch up. This input finds the seam: see journal/cut-streams.md.
class FeedInput final : public arrow::io::StdinStream {
 public:
  FeedInput();

  // Call once a stream's opening, and nothing else, has been read since the last check.
  void EndOpening();

  // Checks the bytes that were read since the last check, of which Arrow made `batch`, or null if
  // it made none. Returns whether another stream opens among them. An opening that lies whole
  // within one of the batch's values is only data, unless it equals this stream's own.
  bool OpensAgain(const arrow::RecordBatch* batch);

  // Whether what has come after the last read, if anything, is the start of a message.
  bool IsBetweenMessages();

  // Waits for the next bytes without using them up. There are fewer only at the end.
  std::string_view Ahead(size_t size);

  using StdinStream::Read;
  arrow::Result<int64_t> Read(int64_t size, void* out) override;

 private:
  // Like Ahead, but waits only until the deadline.
  std::string_view AheadUntil(size_t size, Deadline deadline);

  std::string opening_;
  std::string unchecked_;  // read since the last check
  std::string ahead_;
};

}  // namespace lacuna::cli
