#include "query/scan/part_bounds.h"

#include <utility>

#include "query/prune/expression_bounds.h"
#include "query/types/expressions.h"

namespace lacuna::query {

BoundsList BoundsOfSlot(const Slot& slot, std::span<const RowGroup> row_groups) {
  BoundsList all;
  BoundsList of_file;
  const ScanFile* file = nullptr;
  for (const RowGroup& part : row_groups) {
    if (slot.row_numbers) {
      const format::Int128 first = part.first_row;
      all.push_back({first, first + part.rows - 1, false, false, true});
    } else if (slot.column == nullptr || slot.file_names || !part.file) {
      all.emplace_back();
    } else {
      if (std::exchange(file, part.file.get()) != part.file.get())
        of_file = format::RowGroupBounds(*file->node.file(), *file->footer, *slot.column);
      all.push_back(of_file[part.index]);
    }
  }
  return all;
}

BoundsList BoundsOfExpression(duck::ClientContext& context, const duck::Expression& value,
                              size_t count, const std::function<BoundsList(size_t)>& of_column) {
  BoundsList all(count);
  const BoundsFunction function = value.IsVolatile() ? nullptr : CompileBounds(context, value);
  if (!function) return all;
  std::vector<BoundsList> by_column;
  ForEachReference(value, [&](size_t column) {
    if (column >= by_column.size()) by_column.resize(column + 1);
    if (by_column[column].empty()) by_column[column] = of_column(column);
  });
  BoundsList own(by_column.size());
  for (size_t part = 0; part < all.size(); ++part) {
    for (size_t column = 0; column < own.size(); ++column) {
      if (!by_column[column].empty()) own[column] = std::move(by_column[column][part]);
    }
    all[part] = function(own);
  }
  return all;
}

}  // namespace lacuna::query
