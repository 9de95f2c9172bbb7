#include "query/plan/series_order.h"

#include "query/series/functions.h"
#include "query/series/gathered.h"

namespace lacuna::query {
namespace {

using duck::BoundAggregateExpression;
using duck::LogicalOperator;

void ForEachWeighted(LogicalOperator& op, const auto& visit) {
  for (auto& child : op.children) ForEachWeighted(*child, visit);
  if (op.type != duck::LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY) return;
  for (ExpressionPtr& expression : op.expressions) {
    auto& call = expression->Cast<BoundAggregateExpression>();
    if (Weighting::Of(call.bind_info.get()) != nullptr) visit(op, call);
  }
}

}  // namespace

void OrderWeightedAggregates(RowOrder& order) {
  ForEachWeighted(*order.root(), [&](LogicalOperator& op, BoundAggregateExpression& call) {
    if (call.IsDistinct())
      throw duck::BinderException("%s can't take DISTINCT", call.function.name);
    OrderKeys keys = order.KeysOf(op.children[0], DistinctRows::kAtLastEqualRow);
    if (Weighting::Of(call.bind_info.get())->by_time())
      keys.insert(keys.begin(), Ascending(call.children[1]->Copy()));
    if (!call.order_bys) call.order_bys = duck::make_uniq<duck::BoundOrderModifier>();
    AddTieKeys(call.order_bys->orders, keys);
  });
}

void GatherWeightedAggregates(duck::ClientContext& context, LogicalOperator& plan) {
  if (duck::ClientConfig::GetConfig(context).force_external) return;
  ForEachWeighted(plan, [](LogicalOperator& /*op*/, BoundAggregateExpression& call) {
    GatherInsteadOfSorting(call);
  });
}

}  // namespace lacuna::query
