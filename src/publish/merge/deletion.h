// Taking some rows out of a table's files. Only the row groups that lose rows are encoded again.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "publish/head/table.h"
#include "publish/rows/parts.h"
#include "publish/rows/row_editor.h"

namespace lacuna::publish {

// What a condition does to one version.
struct Deletion {
  uint64_t rows = 0;
  std::set<std::string> matching_files;
  std::vector<format::FileEntry> updated;  // under their old names
  std::vector<std::string> emptied;        // files that have no row left
  std::vector<std::string> emptied_parts;  // likewise, of files that were merged into the updated
};

// Until StartWriting() it only counts rows, and makes no file.
class RowRemover {
 public:
  RowRemover(Table& table, const Workspace& workspace)
      : table_(table), workspace_(workspace), editor_(workspace) {}

  void StartWriting() { writing_ = true; }
  // Results are kept, since a commit may be drafted many times. Give the same condition each time.
  Result<Deletion> DeleteWhere(const format::Root& root, const std::string& condition);
  // Whether the condition holds for some row of one of the version's files. It makes no file.
  Result<bool> HasRow(const format::Root& root, const format::FileEntry& file,
                      const std::string& condition) const;
  // Of one of PartsOf(mixed), a file whose parts' rows are mixed. It makes no file.
  Result<uint64_t> CountRows(const format::FooterPtr& mixed, const Part& part) const;
  // A Splitter (change.h) for a file whose parts' rows are mixed.
  Result<format::FooterPtr> RemoveParts(const format::FooterPtr& mixed,
                                        std::span<const Part> parts);

 private:
  struct Thinned {
    uint64_t rows_deleted = 0;
    format::FooterPtr footer;  // null if no row is left; the input's, if nothing was written
    std::vector<std::string> emptied_parts;
  };
  Result<Thinned> Thin(const format::FooterPtr& footer, const format::Clause& condition,
                       size_t threads_max);
  Result<Deletion> DeleteFrom(const format::FileEntry& file, const format::Root& root,
                              const std::string& condition, size_t threads_max);

  Table& table_;
  const Workspace& workspace_;
  RowEditor editor_;
  bool writing_ = false;
  std::vector<format::Column> columns_;  // those that `known_` holds for
  std::map<std::string, std::pair<format::FileEntry, Deletion>> known_;  // by name
};

}  // namespace lacuna::publish
