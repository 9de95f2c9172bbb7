#include "query/plan/substitute.h"

#include <numeric>
#include <utility>

#include "duckdb/execution/operator/projection/physical_projection.hpp"
#include "query/types/expressions.h"

namespace lacuna::query {

duck::vector<idx_t> KeptColumns(duck::vector<idx_t> map, size_t columns) {
  if (!map.empty()) return map;
  map.resize(columns);
  std::iota(map.begin(), map.end(), 0);
  return map;
}

void Substitute::Put(duck::ClientContext& context, duck::unique_ptr<Substitute> substitute,
                     duck::unique_ptr<duck::LogicalOperator>& place) {
  substitute->SetEstimatedCardinality(place->EstimateCardinality(context));
  substitute->children.push_back(std::move(place));
  place = std::move(substitute);
}

duck::PhysicalOperator& Substitute::WithColumn(duck::PhysicalPlanGenerator& planner,
                                               duck::PhysicalOperator& input, ExpressionPtr value,
                                               const duck::vector<duck::idx_t>& kept) {
  duck::vector<duck::LogicalType> all;
  duck::vector<ExpressionPtr> columns;
  for (const duck::idx_t column : KeptColumns(kept, input.types.size())) {
    all.push_back(input.types[column]);
    columns.push_back(Reference(all.back(), column));
  }
  all.push_back(value->return_type);
  columns.push_back(std::move(value));
  auto& wider = planner.Make<duck::PhysicalProjection>(std::move(all), std::move(columns),
                                                       input.estimated_cardinality);
  wider.children.push_back(input);
  return wider;
}

}  // namespace lacuna::query
