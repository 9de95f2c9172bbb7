// The rows that a version has after those of an earlier one. A live merge keeps every row in its
// place in the table, so while a table is only appended to and merged, a count tells old from new.
#pragma once

#include <cstdint>
#include <vector>

#include "base/result.h"
#include "format/file_entry.h"
#include "format/root.h"
#include "format/tree/page.h"

namespace lacuna::format {

// In a version's remarks: the first version from which OnlyAppendedSince() holds. It is not for
// people to read. A property would not do, since publishers that don't know it pass it on.
inline constexpr const char* kAppendedRemark = "appended_since";

// For a finished draft that has all of its parent's rows and marks in their order, and perhaps more
// rows after them. It records nothing if columns have changed, other than by being added or
// widened.
void MarkOnlyAppended(Root& draft, const Root& parent);

// Whether `root` has all the columns of its ancestor with that number, and begins with just its
// rows. It reads no other version.
bool OnlyAppendedSince(const Root& root, uint64_t number);

struct AppendedRows {
  std::vector<FileEntry> files;  // in order
  // So many stored rows at the start of the first file are old ones, which a merge has put there.
  uint64_t old_rows = 0;
};

// OnlyAppendedSince() must hold. It reads only pages of `later`, and only those above the new rows.
Result<AppendedRows> FindAppendedRows(const Root& earlier, const Root& later, PageSource& pages);

}  // namespace lacuna::format
