// A temporary copy of one of the origins' files, which has only the chunks that were asked for.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/file.h"
#include "base/result.h"
#include "format/rows/evaluator.h"
#include "publish/head/table.h"

namespace lacuna::publish {

// Not thread-safe.
class PartialCopy {
 public:
  static Result<PartialCopy> Open(Table& table, const format::FileEntry& file,
                                  const Path& temp_dir);

  const format::SealedFile& sealed() const { return sealed_; }
  const format::Footer& footer() const { return *sealed_.footer; }

  // Those that supply the columns: of some row groups, or of all.
  Status Fetch(std::span<const format::ExportColumn> columns, std::span<const uint32_t> row_groups);
  Status Fetch(std::span<const format::ExportColumn> columns);
  Status FetchAll();

 private:
  explicit PartialCopy(Table& table) : table_(&table) {}

  Table* table_;
  std::unique_ptr<File> file_;
  format::SealedFile sealed_;
  std::vector<bool> held_;  // by chunk
};

}  // namespace lacuna::publish
