#include "format/rows/file_columns.h"

namespace lacuna::format {

std::vector<ExportColumn> ColumnsOfFile(std::span<const Column> columns, const FileEntry& file,
                                        const Footer* footer) {
  std::vector<ExportColumn> found;
  for (const Column& column : columns) {
    ExportColumn& own = found.emplace_back(column.name, column.type);
    if (const PartitionValue* value = file.PartitionValueOf(column)) own.constant = value->text;
    if (footer != nullptr) own.source = SupplyingColumn(file, *footer, column);
    if (own.source) own.source_type = footer->columns()[*own.source].type;
  }
  return found;
}

}  // namespace lacuna::format
