#include "query/postgres/percentiles.h"

#include <utility>

#include "query/postgres/formulas.h"
#include "query/postgres/use.h"

namespace lacuna::query::postgres {

Parsed Percentile(duck::FunctionExpression& call) {
  Parsed spans = call.Copy();
  auto& list = spans->Cast<duck::FunctionExpression>();
  list.function_name = "list";
  ApplyRule("as only span", list.order_bys->orders[0].expression);
  list.children = ListOf(list.order_bys->orders[0].expression->Copy());
  ApplyRule("as continuous", call.order_bys->orders[0].expression);
  return RuleCall("as percentile", ListOf(call.Copy(), std::move(spans), call.children[0]->Copy()));
}

ExpressionPtr Fractions(Use& use) {
  const bool is_list =
      use.Type(0).id() == duck::LogicalTypeId::LIST || use.Text(0).value_or("").starts_with('{');
  const duck::LogicalType fraction = duck::LogicalType::DOUBLE;
  return CastAs(use.context, use.Take(0), is_list ? duck::LogicalType::LIST(fraction) : fraction);
}

}  // namespace lacuna::query::postgres
