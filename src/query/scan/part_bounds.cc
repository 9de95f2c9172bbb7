#include "query/scan/part_bounds.h"

#include <algorithm>
#include <map>
#include <utility>

#include "query/prune/expression_bounds.h"
#include "query/types/expressions.h"

namespace lacuna::query {

BoundsList BoundsOfSlot(const Slot& slot, std::span<const RowGroup> row_groups) {
  BoundsList all;
  std::map<const ScanFile*, BoundsList> by_file;
  const auto of_stored = [&](const RowGroup& part) -> format::Bounds {
    if (slot.row_numbers) {
      const uint64_t end =
          part.numbers ? std::ranges::max(*part.numbers, {}, &format::Marks::Run::first).end()
                       : part.first_row + part.rows;
      return {format::Int128{part.first_row}, format::Int128{end - 1}, false, false, true};
    }
    if (slot.column == nullptr || slot.file_names || !part.file) return {};
    const ScanFile& file = *part.file;
    BoundsList& of_file = by_file[&file];
    if (of_file.empty())
      of_file = format::RowGroupBounds(*file.node.file(), *file.footer, *slot.column);
    return of_file[part.index];
  };
  for (const RowGroup& unit : row_groups) {
    all.push_back(of_stored(unit.stored().front()));
    for (const RowGroup& strand : unit.stored().subspan(1))
      all.back() = format::Union(all.back(), of_stored(strand));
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
