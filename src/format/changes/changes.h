// The rows by which two versions of a table differ, as far as metadata can tell. See
// journal/changes-since.md.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/result.h"
#include "format/excerpt.h"
#include "format/file_entry.h"
#include "format/root.h"
#include "format/tree/page.h"

namespace lacuna::format {

// One table's metadata.
class TableHistory : public PageSource {
 public:
  // Each covers the columns.
  virtual Result<std::vector<FooterPtr>> Footers(std::span<const FileEntry> files,
                                                 ColumnNames columns) = 0;
  virtual Result<Root> ParentOf(const Root& child) = 0;
  // Whether its files are known to be given up, although its root could be had.
  virtual bool HasExpired(const Root& version) = 0;
};

// The live rows of `certain` are among the changes. Those of `doubtful` are too, unless the other
// side's `doubtful` has rows with the same values, which cancel one for one.
struct ChangedFiles {
  std::vector<Column> columns;  // to read them with
  std::vector<FileEntry> certain;
  std::vector<FileEntry> doubtful;  // empty on both sides, or on neither
};

// Both sides' columns have the later version's names, in its order: see earlier_columns.h.
struct VersionChanges {
  ChangedFiles went;
  ChangedFiles came;
};

// Entries with just the rows that were appended. OnlyAppendedSince() must hold.
Result<std::vector<FileEntry>> FindAppendedFiles(const Root& earlier, const Root& later,
                                                 PageSource& pages);

// The two are of the same table. It reads the pages that they don't share, and the footers of files
// that may have rows of the other side. Versions between them only spare work, and may be gone.
// With `in_order`, the doubtful rows that came all lie before the certain ones, so more are
// doubtful.
Result<VersionChanges> FindChanges(const Root& earlier, const Root& later, TableHistory& history,
                                   bool in_order);

}  // namespace lacuna::format
