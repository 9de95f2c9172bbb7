// Which published file each row of a stored one came from.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/result.h"
#include "publish/head/table.h"
#include "publish/rows/parts.h"

namespace lacuna::publish {

// Rows are numbered as in Marks.
class RowParts {
 public:
  static Result<RowParts> Read(Table& table, const format::FileEntry& file, const Path& temp_dir);

  // Its `_file`.
  const std::string& NameOf(uint64_t row) const;
  std::optional<uint64_t> FirstRowOf(const std::string& name) const;
  // Of a merged file's parts, given by name and id.
  Result<format::Marks> RowsOf(std::span<const Part> parts) const;

 private:
  format::FooterPtr footer_;
  std::vector<std::string> names_;
  // Of each run of rows that have one row group, or in a mixed file one value of kPartColumn.
  std::vector<uint32_t> values_;
  std::vector<uint64_t> ends_;
};

// Those parts' rows, counted among the merged file's live ones.
Result<format::Marks> LiveRowsOf(Table& table, const format::FileEntry& merged,
                                 std::span<const Part> parts, const Path& temp_dir);

}  // namespace lacuna::publish
