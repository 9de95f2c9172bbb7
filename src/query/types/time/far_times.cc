#include "query/types/time/far_times.h"

#include <algorithm>
#include <functional>
#include <set>
#include <utility>
#include <vector>

#include "duckdb/common/vector_operations/unary_executor.hpp"
#include "duckdb/planner/binder.hpp"
#include "duckdb/planner/expression/list.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/planner/operator/list.hpp"
#include "query/types/column_tracer.h"
#include "query/types/expressions.h"
#include "query/types/file_types.h"
#include "query/types/time/digits.h"
#include "query/types/time/micro_call.h"
#include "query/types/time/text.h"

namespace lacuna::query {
namespace {

using duck::ExpressionClass;
using duck::LogicalType;
using Step = duck::LogicalOperatorType;
using PlanPtr = duck::unique_ptr<duck::LogicalOperator>;

constexpr const char* kCheck = "__near_time";
constexpr int64_t kCenturyNanos = kDayNanos * 36'000;

void PassNearTimes(duck::DataChunk& in, duck::ExpressionState&, duck::Vector& out) {
  duck::UnaryExecutor::Execute<int64_t, int64_t>(in.data[0], out, in.size(), [](int64_t nanos) {
    if (!IsInfinite(nanos)) return nanos;
    throw duck::OutOfRangeException(
        "a time that meets nanoseconds is outside the years 1677 to 2262, so it can only be "
        "compared; cast the nanoseconds to TIMESTAMPTZ or TIMESTAMP, or write 'infinity' for an "
        "open end");
  });
}

bool IsNanoTimestamp(const LogicalType& type) {
  return type == LocalNanosType() || type == ZonedNanosType();
}

// Whether it is right of an infinity that stands for a far time, or fails by itself.
bool BearsInfinity(const duck::Expression& use) {
  switch (use.GetExpressionClass()) {
    case ExpressionClass::BOUND_COMPARISON:
    case ExpressionClass::BOUND_BETWEEN:
      return true;
    case ExpressionClass::BOUND_OPERATOR:  // IN and IS NULL
      return use.return_type == LogicalType::BOOLEAN;
    case ExpressionClass::BOUND_FUNCTION:
      return use.Cast<duck::BoundFunctionExpression>().function.name == "-";
    case ExpressionClass::BOUND_AGGREGATE: {
      const auto& call = use.Cast<duck::BoundAggregateExpression>();
      return call.function.name == "count" && !call.IsDistinct();
    }
    default:
      return false;
  }
}

// Marks the times that may have become infinite.
class FarTimes final : public ColumnTracer {
 public:
  explicit FarTimes(duck::Binder& binder) : binder_(binder), context_(binder.context) {}

  bool IsMarked(const duck::Expression& time) const override {
    if (!IsNanoTimestamp(time.return_type)) return false;
    if (time.GetExpressionClass() == ExpressionClass::BOUND_COLUMN_REF) return IsMarkedColumn(time);
    return std::ranges::any_of(SourcesOf(time), [&](const duck::Expression* part) {
      return IsMarked(*part) || MayOverflow(time, *part);
    });
  }

  void GuardStep(duck::LogicalOperator& step) {
    for (PlanPtr& input : step.children) GuardStep(*input);
    duck::LogicalOperatorVisitor::EnumerateExpressions(
        step, [&](ExpressionPtr* expression) { GuardUses(**expression); });
    // Two far times would be one.
    if (step.type == Step::LOGICAL_AGGREGATE_AND_GROUP_BY) {
      for (ExpressionPtr& key : step.Cast<duck::LogicalAggregate>().groups) Guard(key);
    } else if (step.type == Step::LOGICAL_DISTINCT &&
               step.children[0]->type == Step::LOGICAL_PROJECTION) {
      for (ExpressionPtr& column : step.children[0]->expressions) Guard(column);
    } else if (const auto* set = dynamic_cast<const duck::LogicalSetOperation*>(&step);
               set != nullptr && (!set->setop_all || step.type != Step::LOGICAL_UNION)) {
      for (PlanPtr& input : step.children) GuardOutput(input);
    }
  }

  // Nothing above may refer to its columns but by their places.
  void GuardOutput(PlanPtr& step) {
    if (const auto is_marked = [&](const auto& column) { return IsMarkedBinding(column); };
        std::ranges::none_of(step->GetColumnBindings(), is_marked))
      return;
    step->ResolveOperatorTypes();
    duck::vector<ExpressionPtr> columns;
    for (const duck::ColumnBinding& column : step->GetColumnBindings()) {
      const LogicalType& type = step->types[columns.size()];
      Guard(columns.emplace_back(duck::make_uniq<duck::BoundColumnRefExpression>(type, column)));
    }
    auto guarded =
        duck::make_uniq<duck::LogicalProjection>(binder_.GenerateTableIndex(), std::move(columns));
    guarded->AddChild(std::move(step));
    step = std::move(guarded);
  }

 private:
  bool MayOverflow(const duck::Expression& time, const duck::Expression& part) const {
    const LogicalType& type = part.return_type;
    if (type == LogicalType::INTERVAL) {
      const auto span = ConstantValue(context_, part);
      if (!span || span->IsNull()) return false;
      const format::Int128 nanos = NanosOf(duck::IntervalValue::Get(*span));
      return nanos >= kCenturyNanos || nanos <= -kCenturyNanos;
    }
    if (time.GetExpressionClass() != ExpressionClass::BOUND_CAST || IsNanos(type)) return false;
    const auto written = ConstantValue(context_, part);
    if (!written) return type.IsTemporal();
    const auto taken = ConstantValue(context_, time);
    return taken && !taken->IsNull() && IsInfinite(taken->GetValueUnsafe<int64_t>()) &&
           !duck::StringUtil::Contains(duck::StringUtil::Lower(written->ToString()), "inf");
  }

  void Guard(ExpressionPtr& time) {
    if (IsMarked(*time)) time = Call(context_, kCheck, std::move(time));
  }

  void GuardUses(duck::Expression& use) {
    const bool needs_values = !IsNanoTimestamp(use.return_type) && !BearsInfinity(use);
    const auto sources = needs_values ? SourcesOf(use) : std::vector<const duck::Expression*>();
    const std::set<const duck::Expression*> values(sources.begin(), sources.end());
    duck::ExpressionIterator::EnumerateChildren(use, [&](ExpressionPtr& part) {
      GuardUses(*part);
      if (values.contains(part.get())) Guard(part);
    });
  }

  duck::Binder& binder_;
  duck::ClientContext& context_;
};

}  // namespace

void RegisterFarTimeCheck(duck::ExtensionLoader& loader) {
  duck::ScalarFunctionSet checks(kCheck);
  for (const LogicalType& time : NanoTimestampTypes())
    checks.AddFunction(MayFail({{time}, time, PassNearTimes}));
  loader.RegisterFunction(std::move(checks));
}

void ForbidFarTimesAsValues(duck::Binder& binder, PlanPtr& plan) {
  FarTimes times(binder);
  times.Visit(*plan);
  times.GuardStep(*plan);
  times.GuardOutput(plan);
}

}  // namespace lacuna::query
