#include "query/plan/row_counts.h"

#include <algorithm>
#include <map>
#include <utility>
#include <vector>

#include "duckdb/main/extension/extension_loader.hpp"
#include "duckdb/optimizer/optimizer.hpp"
#include "duckdb/optimizer/optimizer_extension.hpp"
#include "duckdb/planner/expression/list.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/planner/operator/logical_join.hpp"
#include "query/plan/projections.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::LogicalOperator;
using Plan = duck::unique_ptr<LogicalOperator>;
// The places of the calls that are yet to be replaced, by the index of their table.
using Calls = std::multimap<duck::idx_t, ExpressionPtr*>;

[[noreturn]] void Refuse() {
  throw duck::BinderException("count(t.*) needs the rows of t itself; count a column here");
}

// Puts the table's index in place of its name.
duck::unique_ptr<duck::FunctionData> BindRowOf(duck::ScalarFunctionBindInput& input,
                                               duck::ScalarFunction& function,
                                               duck::vector<ExpressionPtr>& arguments) {
  const auto name = ConstantValue(input.binder.context, *arguments[0]);
  if (!name) Refuse();
  duck::ErrorData error;
  const auto table = input.binder.bind_context.GetBinding(name->ToString(), error);
  if (!table) error.Throw();
  arguments[0] = Constant(duck::Value::UBIGINT(table->index));
  function.arguments[0] = duck::LogicalType::UBIGINT;
  return nullptr;
}

Calls CallsIn(LogicalOperator& op) {
  Calls calls;
  duck::LogicalOperatorVisitor::EnumerateExpressions(op, [&](ExpressionPtr* expression) {
    duck::ExpressionIterator::VisitExpressionMutable<duck::BoundFunctionExpression>(
        *expression, [&](duck::BoundFunctionExpression& call, ExpressionPtr& place) {
          if (call.function.name != kRowOfFunction) return;
          const duck::Value& table = call.children[0]->Cast<duck::BoundConstantExpression>().value;
          calls.emplace(table.GetValue<uint64_t>(), &place);
        });
  });
  return calls;
}

bool MayLackRowOf(const LogicalOperator& op, size_t side) {
  const auto* join = dynamic_cast<const duck::LogicalJoin*>(&op);
  if (join == nullptr) return op.type == duck::LogicalOperatorType::LOGICAL_POSITIONAL_JOIN;
  return side == 0 ? IsRightOuterJoin(join->join_type) : IsLeftOuterJoin(join->join_type);
}

// Takes out those for the tables whose columns `op` gives.
std::vector<ExpressionPtr*> TakeCalls(LogicalOperator& op, Calls& calls) {
  std::vector<ExpressionPtr*> taken;
  for (const duck::ColumnBinding& column : op.GetColumnBindings()) {
    while (const auto call = calls.extract(column.table_index)) taken.push_back(call.mapped());
  }
  return taken;
}

// A table's calls become a column that is true on its side of the innermost join that may lack it.
void MarkSides(duck::Binder& binder, Plan& root, LogicalOperator& op, Calls& calls) {
  for (size_t side = 0; side < op.children.size(); ++side) {
    Plan& input = op.children[side];
    MarkSides(binder, root, *input, calls);
    if (!MayLackRowOf(op, side)) continue;
    const std::vector<ExpressionPtr*> places = TakeCalls(*input, calls);
    if (places.empty()) continue;
    ProjectAllColumns(binder, root, input);
    input->expressions.push_back(Constant(duck::Value::BOOLEAN(true)));
    for (ExpressionPtr* place : places) {
      *place = duck::make_uniq<duck::BoundColumnRefExpression>(duck::LogicalType::BOOLEAN,
                                                               input->GetColumnBindings().back());
    }
  }
}

void ReplaceCalls(duck::Binder& binder, Plan& root, LogicalOperator& op) {
  for (Plan& child : op.children) ReplaceCalls(binder, root, *child);
  Calls calls = CallsIn(op);
  if (calls.empty()) return;
  if (op.children.empty()) Refuse();
  Calls unseen = calls;
  TakeCalls(*op.children[0], unseen);
  if (!unseen.empty()) Refuse();
  MarkSides(binder, root, op, calls);
  for (const auto& [table, place] : calls) *place = Constant(duck::Value::BOOLEAN(true));
}

}  // namespace

void RegisterRowCounts(duck::DatabaseInstance& database) {
  duck::ScalarFunction row_of(
      kRowOfFunction, {duck::LogicalType::VARCHAR}, duck::LogicalType::BOOLEAN,
      [](duck::DataChunk&, duck::ExpressionState&, duck::Vector&) { Refuse(); });
  row_of.bind_extended = BindRowOf;
  duck::ExtensionLoader(database, "lacuna").RegisterFunction(std::move(row_of));
  duck::OptimizerExtension extension;
  extension.pre_optimize_function = [](duck::OptimizerExtensionInput& input, Plan& plan) {
    ReplaceCalls(input.optimizer.binder, plan, *plan);
  };
  duck::DBConfig::GetConfig(database).optimizer_extensions.push_back(std::move(extension));
}

}  // namespace lacuna::query
