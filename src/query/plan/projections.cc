#include "query/plan/projections.h"

#include <utility>

#include "duckdb/optimizer/column_binding_replacer.hpp"
#include "duckdb/planner/expression/bound_columnref_expression.hpp"
#include "duckdb/planner/operator/logical_projection.hpp"

namespace lacuna::query {

void ProjectAllColumns(duck::Binder& binder, duck::unique_ptr<duck::LogicalOperator>& root,
                       duck::unique_ptr<duck::LogicalOperator>& place) {
  place->ResolveOperatorTypes();
  const duck::idx_t table = binder.GenerateTableIndex();
  duck::ColumnBindingReplacer replacer;
  duck::vector<ExpressionPtr> columns;
  for (const duck::ColumnBinding& binding : place->GetColumnBindings()) {
    const size_t index = columns.size();
    columns.push_back(
        duck::make_uniq<duck::BoundColumnRefExpression>(place->types[index], binding));
    replacer.replacement_bindings.emplace_back(binding, duck::ColumnBinding(table, index));
  }
  auto projection = duck::make_uniq<duck::LogicalProjection>(table, std::move(columns));
  projection->AddChild(std::move(place));
  place = std::move(projection);
  replacer.stop_operator = place.get();
  replacer.VisitOperator(*root);
}

}  // namespace lacuna::query
