#include "query/plan/far_times.h"

#include <algorithm>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "duckdb/common/vector_operations/unary_executor.hpp"
#include "duckdb/main/extension/extension_loader.hpp"
#include "duckdb/planner/binder.hpp"
#include "duckdb/planner/expression/list.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/planner/operator/list.hpp"
#include "query/query_state.h"
#include "query/scan/table_scan.h"
#include "query/types/bound_values.h"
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

bool IsTime(const LogicalType& type) {
  return type != DurationType() &&
         (type == LogicalType::DATE || LogicalType::TypeIsTimestamp(type));
}

bool IsFar(const duck::Value& time) {
  if (time.IsNull() || IsNanos(time.type())) return false;
  duck::Value micros = time;
  if (time.type() != LogicalType::TIMESTAMP_TZ && !micros.DefaultTryCastAs(LogicalType::TIMESTAMP))
    return true;
  const auto count = micros.GetValueUnsafe<int64_t>();
  return !IsInfinite(count) && IsInfinite(JoinDigits(count, 0));
}

bool IsComparison(const duck::Expression& use) {
  return use.GetExpressionClass() == ExpressionClass::BOUND_COMPARISON ||
         use.GetExpressionClass() == ExpressionClass::BOUND_BETWEEN;
}

// Whether it is right of an infinity that stands for a far time, or fails by itself.
bool BearsInfinity(const duck::Expression& use, const duck::Expression& part, bool is_compared) {
  static const std::set<std::string_view> kByKey = {"arg_max", "arg_min", "argmax",
                                                    "argmin",  "max_by",  "min_by"};
  switch (use.GetExpressionClass()) {
    case ExpressionClass::BOUND_OPERATOR:  // IN and IS NULL
      return use.return_type == LogicalType::BOOLEAN;
    case ExpressionClass::BOUND_FUNCTION: {
      const std::string& name = use.Cast<duck::BoundFunctionExpression>().function.name;
      return name == "-" || (name == "row" && is_compared);
    }
    case ExpressionClass::BOUND_AGGREGATE: {
      const auto& call = use.Cast<duck::BoundAggregateExpression>();
      if (kByKey.contains(call.function.name)) return &part == call.children[1].get();
      return call.function.name == "count" && !call.IsDistinct();
    }
    default:
      return IsComparison(use);
  }
}

// Marks the times that may be far, as constants and the bounds of tables show.
class FarTimes final : public ColumnTracer {
 public:
  FarTimes(duck::Binder& binder, bool has_bounds)
      : binder_(binder), context_(binder.context), has_bounds_(has_bounds) {}

  bool IsMarked(const duck::Expression& time) const override {
    if (!IsTime(time.return_type)) return false;
    const bool holds_far = !IsNanos(time.return_type);
    if (time.GetExpressionClass() == ExpressionClass::BOUND_COLUMN_REF)
      return IsMarkedColumn(time) || (holds_far && !has_bounds_);
    const auto sources = SourcesOf(time);
    if (holds_far) {
      if (const auto value = ConstantValue(context_, time)) return IsFar(*value);
      // No bounds tell of one that is made of text or numbers, or taken out of a nested value.
      const auto is_time = [](const duck::Expression* part) { return IsTime(part->return_type); };
      if (!sources.empty() && std::ranges::none_of(sources, is_time)) return true;
    }
    return std::ranges::any_of(sources, [&](const duck::Expression* part) {
      return IsMarked(*part) || MayOverflow(time, *part);
    });
  }

  void GuardStep(duck::LogicalOperator& step, bool is_in_subquery = false) {
    for (PlanPtr& input : step.children) {
      const bool is_subquery = step.type == Step::LOGICAL_DELIM_JOIN && input == step.children[1];
      GuardStep(*input, is_in_subquery || is_subquery);
    }
    duck::LogicalOperatorVisitor::EnumerateExpressions(
        step, [&](ExpressionPtr* expression) { GuardUses(**expression); });
    // Two far times would be one. The planner groups a subquery by the outer columns that it reads.
    if (step.type == Step::LOGICAL_AGGREGATE_AND_GROUP_BY && !is_in_subquery) {
      for (ExpressionPtr& key : step.Cast<duck::LogicalAggregate>().groups) Guard(key);
    } else if (step.type == Step::LOGICAL_DISTINCT &&
               step.Cast<duck::LogicalDistinct>().distinct_type == duck::DistinctType::DISTINCT &&
               step.children[0]->type == Step::LOGICAL_PROJECTION) {
      for (ExpressionPtr& column : step.children[0]->expressions) Guard(column);
    } else if (const auto* set = dynamic_cast<const duck::LogicalSetOperation*>(&step);
               set != nullptr && (!set->setop_all || step.type != Step::LOGICAL_UNION)) {
      for (PlanPtr& input : step.children) GuardOutput(input);
    }
  }

  void GuardUses(duck::Expression& use, bool is_compared = false) {
    std::set<const duck::Expression*> values;
    for (const duck::Expression* part : SourcesOf(use)) {
      if (IsNanoTimestamp(part->return_type) && !IsNanoTimestamp(use.return_type) &&
          !BearsInfinity(use, *part, is_compared)) {
        values.insert(part);
      }
    }
    const bool is_cast = use.GetExpressionClass() == ExpressionClass::BOUND_CAST;
    duck::ExpressionIterator::EnumerateChildren(use, [&](ExpressionPtr& part) {
      GuardUses(*part, IsComparison(use) || (is_cast && is_compared));
      if (values.contains(part.get())) Guard(part);
    });
  }

  // Nothing above may refer to its columns but by their places.
  void GuardOutput(PlanPtr& step) {
    const auto bindings = step->GetColumnBindings();
    const auto is_marked = [&](const auto& column) { return IsMarkedBinding(column); };
    if (std::ranges::none_of(bindings, is_marked)) return;
    step->ResolveOperatorTypes();
    bool needs_guard = false;
    duck::vector<ExpressionPtr> columns;
    for (const duck::ColumnBinding& column : bindings) {
      const LogicalType& type = step->types[columns.size()];
      needs_guard |= is_marked(column) && IsNanoTimestamp(type);
      Guard(columns.emplace_back(duck::make_uniq<duck::BoundColumnRefExpression>(type, column)));
    }
    if (!needs_guard) return;
    auto guarded =
        duck::make_uniq<duck::LogicalProjection>(binder_.GenerateTableIndex(), std::move(columns));
    guarded->AddChild(std::move(step));
    step = std::move(guarded);
  }

 protected:
  bool IsMarkedInTable(const duck::LogicalGet& scan, duck::column_t column) const override {
    if (scan.function.name != kScanFunction) return false;
    const Table& table = TableOf(scan);
    if (column >= table.types.size() || !IsTime(table.types[column])) return false;
    const format::Bounds bounds = table.root->tree.summary.BoundsOf(table.root->columns[column]);
    const auto is_far = [&](const std::optional<format::Value>& bound, End end) {
      const auto time = bound ? ValueAtEnd(table.types[column], *bound, end) : std::nullopt;
      return time && IsFar(*time);
    };
    return is_far(bounds.min, End::kMin) || is_far(bounds.max, End::kMax);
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
    if (time.GetExpressionClass() != ExpressionClass::BOUND_CAST || IsTime(type)) return false;
    const auto written = ConstantValue(context_, part);
    if (!written) return false;
    const auto taken = ConstantValue(context_, time);
    return taken && !taken->IsNull() && IsInfinite(taken->GetValueUnsafe<int64_t>()) &&
           !duck::StringUtil::Contains(duck::StringUtil::Lower(written->ToString()), "inf");
  }

  void Guard(ExpressionPtr& time) {
    if (IsNanoTimestamp(time->return_type) && IsMarked(*time))
      time = Call(context_, kCheck, std::move(time));
  }

  duck::Binder& binder_;
  duck::ClientContext& context_;
  bool has_bounds_;
};

}  // namespace

void RegisterFarTimeCheck(duck::DatabaseInstance& database) {
  duck::ExtensionLoader loader(database, "lacuna");
  duck::ScalarFunctionSet checks(kCheck);
  for (const LogicalType& time : NanoTimestampTypes())
    checks.AddFunction(MayFail({{time}, time, PassNearTimes}));
  loader.RegisterFunction(std::move(checks));
}

void ForbidFarTimesAsValues(duck::Binder& binder, PlanPtr& plan) {
  FarTimes times(binder, /*has_bounds=*/true);
  times.Visit(*plan);
  times.GuardStep(*plan);
  times.GuardOutput(plan);
}

void ForbidFarTimesAsValues(duck::Binder& binder, duck::Expression& clause) {
  FarTimes(binder, /*has_bounds=*/false).GuardUses(clause);
}

}  // namespace lacuna::query
