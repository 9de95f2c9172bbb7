// The order into which rows are sorted, and where it is remembered.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "format/root.h"
#include "format/rows/file_columns.h"

namespace lacuna::publish {

// The key in a footer whose value is SortOrder::Text().
inline constexpr const char* kOrderKey = "lacuna.order";

struct SortOrder {
  std::string keys;             // as after ORDER BY; empty for none
  uint64_t row_group_rows = 0;  // 0 leaves it to DefaultRowGroupRows

  // To and from the properties of a root. An empty value stands for none.
  static SortOrder Of(const std::map<std::string, std::string>& properties);
  std::map<std::string, std::string> Properties() const;
  std::string Text() const;
  static SortOrder FromText(std::string_view text);
  bool operator==(const SortOrder&) const = default;
};

// For a column that the table loses without a drop. Its order may go on naming it.
void KeepAsNullKey(const format::Column& column, format::Root& root);
// For a column that has come back.
void ForgetNullKey(const format::Column& column, format::Root& root);

// What keys may name in a file that is not in the table yet: its own columns, and the table's under
// any name that they have had. One that the file lacks is null.
std::vector<format::ExportColumn> KeyColumns(const format::Root& root,
                                             std::span<const format::FileColumn> own,
                                             std::span<const format::PartitionValue> folders);

}  // namespace lacuna::publish
