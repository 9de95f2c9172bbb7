#include "query/shared_groups/spec.h"

#include <algorithm>
#include <set>
#include <string_view>
#include <utility>

#include "query/shared_groups/key_bytes.h"
#include "query/shared_groups/min_max.h"
#include "query/shared_groups/quantiles.h"

namespace lacuna::query {
namespace {

using duck::BoundAggregateExpression;

// Records are copied whole, so very wide ones are better left where they are.
constexpr size_t kStateBytesMax = 4096;

bool IsDistinctCount(const BoundAggregateExpression& call) {
  return call.IsDistinct() && call.function.name == "count" && !call.order_bys &&
         call.children.size() == 1 && HasKeyBytes(call.children[0]->return_type);
}

// Its rows may come in any order and in any portions, and its state needs no destructor.
bool IsPlain(const BoundAggregateExpression& call) {
  static const std::set<std::string_view> kOfIntegers = {"avg", "mean"};
  const duck::AggregateFunction& function = call.function;
  if (call.IsDistinct() || call.order_bys || function.destructor != nullptr ||
      function.update == nullptr || function.combine == nullptr) {
    return false;
  }
  return function.order_dependent == duck::AggregateOrderDependent::NOT_ORDER_DEPENDENT ||
         (kOfIntegers.contains(function.name) && !call.children[0]->return_type.IsFloating());
}

bool HaveSameRows(const BoundAggregateExpression& one, const BoundAggregateExpression& other) {
  return CollectedBy(one).Equals(CollectedBy(other)) &&
         duck::Expression::Equals(one.filter, other.filter);
}

}  // namespace

bool GroupSpec::Takes(const duck::LogicalAggregate& op) {
  if (op.grouping_sets.size() > 1 || !op.grouping_functions.empty() ||
      (op.grouping_sets.size() == 1 && op.grouping_sets[0].size() != op.groups.size()) ||
      !std::ranges::all_of(op.groups, [](auto& key) {
        return HasKeyBytes(key->return_type) && !key->IsVolatile();
      })) {
    return false;
  }
  size_t bytes = 0;
  for (const ExpressionPtr& expression : op.expressions) {
    const auto& call = expression->Cast<BoundAggregateExpression>();
    if (call.IsVolatile() || !(IsPlain(call) || IsDistinctCount(call) || IsPlainQuantile(call)))
      return false;
    bytes += call.function.state_size(call.function);
  }
  return bytes <= kStateBytesMax;
}

bool GroupSpec::Pays(const duck::LogicalAggregate& op) {
  const auto is_text = [](const ExpressionPtr& value) {
    return value->return_type.InternalType() == duck::PhysicalType::VARCHAR;
  };
  return std::ranges::any_of(op.groups, is_text) ||
         std::ranges::any_of(op.expressions, [&](const ExpressionPtr& expression) {
           const auto& call = expression->Cast<BoundAggregateExpression>();
           return call.IsDistinct() ? is_text(call.children[0]) : !IsPlain(call);
         });
}

GroupSpec::GroupSpec(duck::LogicalAggregate& op, std::vector<InputStep> below)
    : keys(op.groups.size()), steps(std::move(below)) {
  duck::vector<ExpressionPtr>& values = steps.emplace_back().columns = std::move(op.groups);
  for (size_t column = keys; ExpressionPtr& expression : op.expressions) {
    Call call = {
        duck::unique_ptr_cast<duck::Expression, BoundAggregateExpression>(std::move(expression)),
        column++};
    const BoundAggregateExpression& aggregate = *call.aggregate;
    std::vector<State>& kind = IsPlain(aggregate)       ? plain
                               : aggregate.IsDistinct() ? distinct
                                                        : quantiles;
    if (&kind == &quantiles) {
      const auto shared = std::ranges::find_if(quantiles, [&](const State& state) {
        return HaveSameRows(state.aggregate(), aggregate);
      });
      if (shared != quantiles.end()) {
        shared->calls.push_back(std::move(call));
        continue;
      }
    }
    if (&kind == &plain) UseQuickMinMax(*call.aggregate);
    State& state = kind.emplace_back(State{{}, values.size(), blank.size()});
    state.calls.push_back(std::move(call));
    for (const ExpressionPtr& argument : aggregate.children)
      values.push_back(&kind == &quantiles ? CollectedBy(aggregate).Copy() : argument->Copy());
    if (aggregate.filter) values.push_back(aggregate.filter->Copy());
    const duck::AggregateFunction& function = aggregate.function;
    const size_t bytes = &kind == &plain ? function.state_size(function) : sizeof(int64_t);
    blank.resize(blank.size() + duck::AlignValue(bytes));
    if (&kind == &plain) function.initialize(function, &blank[state.offset]);
  }
}

}  // namespace lacuna::query
