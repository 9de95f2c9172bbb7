#include "query/plan/distinct_items.h"

#include <set>
#include <string_view>
#include <utility>

#include "duckdb/common/serializer/binary_deserializer.hpp"
#include "duckdb/common/serializer/binary_serializer.hpp"
#include "duckdb/common/serializer/memory_stream.hpp"
#include "duckdb/planner/column_binding_map.hpp"
#include "duckdb/planner/expression/list.hpp"
#include "duckdb/planner/operator/logical_window.hpp"
#include "query/order/extremes.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::BoundWindowExpression;
using Names = std::set<std::string_view>;

// The binder has moved it from the arguments into data of a private type.
std::string SeparatorOf(const BoundWindowExpression& call) {
  constexpr duck::field_id_t kField = 100;
  duck::MemoryStream bytes;
  duck::BinarySerializer writer(bytes);
  writer.Begin();
  call.aggregate->serialize(writer, call.bind_info.get(), *call.aggregate);
  writer.End();
  bytes.Rewind();
  duck::BinaryDeserializer reader(bytes);
  reader.Begin();
  return reader.ReadProperty<std::string>(kField, "separator");
}

// An ORDER BY in the call would have the engine read a whole frame for each row. So the window only
// lists the items, and whatever uses its value sorts and aggregates that list.
class Orderer : public duck::LogicalOperatorVisitor {
 public:
  explicit Orderer(duck::ClientContext& context) : context_(context) {}

  void VisitOperator(duck::LogicalOperator& op) override {
    VisitOperatorChildren(op);
    if (!values_.empty()) VisitOperatorExpressions(op);
    if (op.type != duck::LogicalOperatorType::LOGICAL_WINDOW) return;
    for (duck::idx_t i = 0; i < op.expressions.size(); ++i)
      Order(op.Cast<duck::LogicalWindow>(), i);
  }

 protected:
  ExpressionPtr VisitReplace(duck::BoundColumnRefExpression& use,
                             ExpressionPtr* /*place*/) override {
    const auto value = values_.find(use.binding);
    return value == values_.end() ? nullptr : value->second->Copy();
  }

 private:
  void Order(duck::LogicalWindow& op, duck::idx_t index) {
    static const Names kJoinText = {"group_concat", "listagg", "string_agg"};
    static const Names kOthers = {"any_value", "arbitrary", "array_agg", "list", "mode"};
    auto& call = op.expressions[index]->Cast<BoundWindowExpression>();
    const duck::ColumnBinding column(op.window_index, index);
    if (!call.aggregate || !call.distinct) return;
    call.distinct = HeedsDistinct(*call.aggregate);
    const std::string name = call.aggregate->name;
    if (!call.arg_orders.empty() || (!kJoinText.contains(name) && !kOthers.contains(name))) return;
    auto list = Aggregate(context_, "list", std::move(call.children));
    duck::vector<ExpressionPtr> arguments;
    arguments.push_back(
        Call(context_, "list_sort",
             duck::make_uniq<duck::BoundColumnRefExpression>(list->return_type, column)));
    arguments.push_back(Constant(duck::Value(name)));
    if (kJoinText.contains(name)) arguments.push_back(Constant(duck::Value(SeparatorOf(call))));
    values_[column] = Call(context_, "list_aggregate", std::move(arguments));
    *call.aggregate = list->function;
    call.return_type = list->return_type;
    call.children = std::move(list->children);
    call.bind_info = std::move(list->bind_info);
  }

  duck::ClientContext& context_;
  duck::column_binding_map_t<ExpressionPtr> values_;
};

}  // namespace

OrderKeys KeysOfItems(const duck::vector<ExpressionPtr>& arguments) {
  OrderKeys keys;
  for (const ExpressionPtr& argument : arguments) {
    if (!argument->IsFoldable() && !argument->IsVolatile())
      keys.push_back(Ascending(argument->Copy()));
  }
  return keys;
}

void OrderDistinctItemsOfWindows(RowOrder& order) {
  Orderer(order.binder().context).VisitOperator(*order.root());
}

}  // namespace lacuna::query
