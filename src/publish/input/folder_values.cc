#include "publish/input/folder_values.h"

#include <algorithm>

#include "format/columns/partition.h"
#include "format/token.h"
#include "publish/input/schema_change.h"

namespace lacuna::publish {
namespace {

bool IsDate(const format::PartitionValue& value) {
  return value.text && !value.text->empty() && format::KeepsPartitionText("DATE", *value.text);
}

}  // namespace

// An hourly job names `lake/date=2027-01-05/9.parquet`, and its rows must not get a null date.
Result<InputFolders> FolderValuesOf(const InputFile& input, const FileSchema& schema,
                                    const format::Root& root, bool first_files) {
  InputFolders found;
  std::vector<format::PartitionValue>& values = found.values;
  LACUNA_ASSIGN(values, input.partition ? *input.partition : format::PartitionOf(input.name));
  const auto is_own = [&](const format::PartitionValue& value) {
    return std::ranges::any_of(schema.columns, [&](const auto& own) {
      return format::SameColumnName(own.name, value.column);
    });
  };
  Path top = input.absolute_path;
  for ([[maybe_unused]] const Path& part : Path(input.name)) top = top.parent_path();
  bool adjacent = first_files;
  for (Path folder = top; !input.partition && folder.has_filename();
       folder = folder.parent_path()) {
    const auto value = format::ParsePartitionFolder(folder.filename().native());
    adjacent = adjacent && value;
    if (!value || is_own(*value)) continue;
    const auto is_named = std::bind_front(format::SameColumnName, value->column);
    const bool starts =
        adjacent || (first_files && IsDate(*value)) || AwaitsColumn(root, value->column);
    const auto column = std::ranges::find_if(root.columns, [&](const format::Column& known) {
      return known.partition && known.IsStoredAs(value->column, format::kVersionNumberMax);
    });
    const auto same = [&](const std::string& name) {
      return starts || column == root.columns.end()
                 ? is_named(name)
                 : column->IsStoredAs(name, format::kVersionNumberMax);
    };
    if (std::ranges::any_of(values, same, &format::PartitionValue::column) ||
        std::ranges::any_of(schema.columns, same, &format::FileFacts::Column::name)) {
      continue;
    }
    if (!starts && column == root.columns.end()) {
      if (found.unused.empty() && std::ranges::none_of(root.dropped_columns, is_named))
        found.unused = folder;
      continue;
    }
    LACUNA_ASSIGN(const auto checked, format::PartitionOf(folder.filename().native() + "/"));
    // Outermost first, as if the folder above them all had been given.
    values.insert(values.begin(), checked.front());
  }
  found.base = top;
  std::erase_if(values, is_own);
  return found;
}

}  // namespace lacuna::publish
