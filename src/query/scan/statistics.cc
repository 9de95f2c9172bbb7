#include "query/scan/statistics.h"

#include "query/types/bound_values.h"

namespace lacuna::query {

duck::unique_ptr<duck::BaseStatistics> StatisticsOf(const Table& table, size_t column) {
  if (column >= table.types.size()) return nullptr;
  const duck::LogicalType& type = table.types[column];
  const bool exact =
      (type.IsNumeric() && !type.IsFloating()) || type.id() == duck::LogicalTypeId::DATE;
  if (!exact) return nullptr;
  const format::Bounds bounds = table.root->tree.summary.BoundsOf(table.root->columns[column]);
  if (!bounds.may_have_value || !bounds.min || !bounds.max) return nullptr;
  const auto least = ValueAtEnd(type, *bounds.min, End::kMin);
  const auto most = ValueAtEnd(type, *bounds.max, End::kMax);
  if (!least || !most) return nullptr;
  auto statistics = duck::NumericStats::CreateUnknown(type);
  duck::NumericStats::SetMin(statistics, *least);
  duck::NumericStats::SetMax(statistics, *most);
  statistics.Set(duck::StatsInfo::CAN_HAVE_NULL_AND_VALID_VALUES);
  return statistics.ToUnique();
}

}  // namespace lacuna::query
