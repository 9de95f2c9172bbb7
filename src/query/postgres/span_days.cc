#include "query/postgres/span_days.h"

#include <algorithm>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "duckdb/common/type_visitor.hpp"
#include "duckdb/common/vector_operations/unary_executor.hpp"
#include "duckdb/planner/expression/list.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "query/postgres/casts.h"
#include "query/postgres/estimates.h"
#include "query/postgres/fences.h"
#include "query/postgres/plan.h"
#include "query/types/column_tracer.h"
#include "query/types/expressions.h"
#include "query/types/file_types.h"
#include "query/types/time/digits.h"

namespace lacuna::query::postgres {
namespace {

using duck::Expression;
using duck::ExpressionClass;
using duck::interval_t;
using duck::LogicalType;
using Computations = std::set<const Expression*>;

constexpr const char* kWithoutDays = "__pg_without_days";
constexpr const char* kInHours = "__pg_in_hours";

[[noreturn]] void Refuse() {
  throw duck::NotImplementedException(
      "PostgreSQL keeps the days of an interval apart from its hours, but a sum, mean or multiple "
      "of spans of nanoseconds does not, so its days are unknown here. Cast each span first, as in "
      "sum((b - a)::interval), or use extract(epoch FROM ...)");
}

bool Has(const LogicalType& type, const LogicalType& wanted) {
  return duck::TypeVisitor::Contains(type, [&](const LogicalType& part) { return part == wanted; });
}
bool HasDuration(const LogicalType& type) { return Has(type, DurationType()); }
bool HasInterval(const LogicalType& type) { return Has(type, LogicalType::INTERVAL); }
bool HasSpan(const LogicalType& type) { return HasDuration(type) || HasInterval(type); }

// Null unless `value` is a cast.
const Expression* CastFrom(const Expression& value) {
  if (value.GetExpressionClass() != ExpressionClass::BOUND_CAST) return nullptr;
  return value.Cast<duck::BoundCastExpression>().child.get();
}

bool MakesDays(const Expression& value) {
  const Expression* from = CastFrom(value);
  return from != nullptr && HasDuration(from->return_type) && HasInterval(value.return_type);
}

// The interval that a constant was written as, if `value` casts one to DURATION.
std::optional<interval_t> WrittenInterval(duck::ClientContext& context, const Expression& value) {
  const Expression* from = CastFrom(value);
  if (from == nullptr || value.return_type != DurationType() || !from->IsFoldable()) return {};
  if (from->return_type != LogicalType::INTERVAL && !IsUntyped(*from)) return {};
  std::optional<duck::Value> span;
  try {
    span = ConstantValue(context, *CastAs(context, from->Copy(), LogicalType::INTERVAL));
  } catch (const duck::Exception&) {
    return {};  // Text such as '1000 ns' is a DURATION, and no interval of PostgreSQL's.
  }
  if (!span) return {};
  return span->IsNull() ? interval_t{} : duck::IntervalValue::Get(*span);
}

bool IsLikeADifference(interval_t span) {
  return std::abs(span.micros) < duck::Interval::MICROS_PER_DAY &&
         (span.days == 0 || span.micros == 0 || (span.days < 0) == (span.micros < 0));
}

// Whether `value` is a DURATION whose days in PostgreSQL need not be its whole 24 hours, even if
// those of its operands are. A whole part of a difference, such as a half, is not.
bool IsComputation(duck::ClientContext& context, const Expression& value) {
  static const std::set<std::string> kArithmetic = {
      "+",   "-",   "*",   "/",    "%",   "add",    "subtract",      "multiply",
      "mod", "sum", "avg", "mean", "mad", "median", "quantile_cont", "approx_quantile"};
  if (!HasDuration(value.return_type)) return false;
  if (const Expression* from = CastFrom(value)) {
    if (const auto written = WrittenInterval(context, value)) return !IsLikeADifference(*written);
    return HasInterval(from->return_type) || (IsUntyped(*from) && value.return_type.IsNested());
  }
  std::string name = FunctionOf(value);
  for (const std::string_view prefix : {"__pg_checked", "__pg_"}) {
    if (name.starts_with(prefix)) name.erase(0, prefix.size());
  }
  if (!kArithmetic.contains(name)) return false;
  if (value.GetExpressionClass() != ExpressionClass::BOUND_FUNCTION) return true;
  const auto& operands = value.Cast<duck::BoundFunctionExpression>().children;
  if (operands.size() != 2 || (name == "/" && operands[1]->return_type.IsIntegral())) return false;
  return HasSpan(operands[0]->return_type) || HasSpan(operands[1]->return_type);
}

bool IgnoresDays(duck::ClientContext& context, const Expression& value) {
  const ExpressionClass form = value.GetExpressionClass();
  const std::string name = FunctionOf(value);
  if (form == ExpressionClass::BOUND_COMPARISON || form == ExpressionClass::BOUND_BETWEEN ||
      name == "normalized_interval" || name == "epoch" || name == "count") {
    return true;
  }
  if (form == ExpressionClass::BOUND_OPERATOR) return value.return_type == LogicalType::BOOLEAN;
  if (name != "date_part") return false;
  const auto field =
      ConstantValue(context, *value.Cast<duck::BoundFunctionExpression>().children[0]);
  return field && duck::StringUtil::CIEquals(field->ToString(), "epoch");
}

// Marks the spans that can come from one of the given computations.
class ComputedSpans : public ColumnTracer {
 public:
  explicit ComputedSpans(Computations computations) : computations_(std::move(computations)) {}

  bool IsMarked(const Expression& value) const override {
    if (!HasSpan(value.return_type)) return false;
    if (computations_.contains(&value)) return true;
    if (value.GetExpressionClass() == ExpressionClass::BOUND_COLUMN_REF)
      return IsMarkedColumn(value);
    return std::ranges::any_of(SourcesOf(value),
                               [&](const Expression* part) { return IsMarked(*part); });
  }

  // Whether the statement's result can depend on the days of these spans.
  bool ShowDays(duck::ClientContext& context, duck::LogicalOperator& plan) {
    const std::vector<bool> columns = Visit(plan);
    plan.ResolveOperatorTypes();
    bool shows = false;
    for (size_t i = 0; i < std::min(columns.size(), plan.types.size()); ++i)
      shows = shows || (columns[i] && HasInterval(plan.types[i]));
    VisitExpressions(plan, [&](ExpressionPtr& use) {
      duck::ExpressionIterator::EnumerateChildren(*use, [&](const Expression& part) {
        shows = shows ||
                (HasInterval(part.return_type) && IsMarked(part) && !IgnoresDays(context, *use));
      });
    });
    return shows;
  }

 protected:
  bool MayHaveLostMark(const LogicalType& type) const override { return HasDuration(type); }

 private:
  Computations computations_;
};

// Marks the spans that can have days, given that the checked computations have none.
class SpansWithDays : public ColumnTracer {
 public:
  SpansWithDays(duck::ClientContext& context, const Computations& checked)
      : context_(context), checked_(checked) {}

  bool IsMarked(const Expression& value) const override {
    if (!HasSpan(value.return_type) || checked_.contains(&value)) return false;
    if (value.GetExpressionClass() == ExpressionClass::BOUND_COLUMN_REF)
      return IsMarkedColumn(value);
    if (const auto written = WrittenInterval(context_, value)) return written->days != 0;
    if (value.IsFoldable()) {
      if (const auto constant = ConstantValue(context_, value); constant && constant->IsNull())
        return false;
    }
    auto parts = SourcesOf(value);
    std::erase_if(parts, [](const Expression* part) { return !HasSpan(part->return_type); });
    return parts.empty() || IsOfDefinition(value) ||
           std::ranges::any_of(parts, [&](const Expression* part) { return IsMarked(*part); });
  }

 protected:
  bool MayHaveLostMark(const LogicalType& type) const override { return HasSpan(type); }
  bool IsMarkedInTable(const duck::LogicalGet&, duck::column_t) const override { return true; }

 private:
  duck::ClientContext& context_;
  const Computations& checked_;
};

void RequireNoDays(duck::ClientContext& context, ExpressionPtr& span) {
  if (span->return_type.IsNested()) Refuse();
  span = Call(context, kWithoutDays, std::move(span));
}

void CheckOperands(duck::ClientContext& context, Expression& computation,
                   const SpansWithDays& with_days) {
  if (const auto written = WrittenInterval(context, computation)) {
    if (written->days != 0) Refuse();
    return;
  }
  if (CastFrom(computation) != nullptr && computation.return_type.IsNested()) Refuse();
  const auto check = [&](ExpressionPtr& operand) {
    if (with_days.IsMarked(*operand)) RequireNoDays(context, operand);
  };
  // Not a window's or an aggregate's keys.
  if (computation.GetExpressionClass() == ExpressionClass::BOUND_WINDOW) {
    std::ranges::for_each(computation.Cast<duck::BoundWindowExpression>().children, check);
  } else if (computation.GetExpressionClass() == ExpressionClass::BOUND_AGGREGATE) {
    std::ranges::for_each(computation.Cast<duck::BoundAggregateExpression>().children, check);
  } else {
    duck::ExpressionIterator::EnumerateChildren(computation, check);
  }
}

bool HasDays(int64_t nanos) { return nanos / kDayNanos != 0; }
bool HasDays(interval_t span) { return span.days != 0; }

template <typename Span>
void RunWithoutDays(duck::DataChunk& rows, duck::ExpressionState&, duck::Vector& result) {
  duck::UnaryExecutor::Execute<Span, Span>(rows.data[0], result, rows.size(), [](Span span) {
    if (HasDays(span)) Refuse();
    return span;
  });
}

void RunInHours(duck::DataChunk& rows, duck::ExpressionState&, duck::Vector& result) {
  duck::UnaryExecutor::Execute<int64_t, interval_t>(
      rows.data[0], result, rows.size(), [](int64_t nanos) {
        if (IsInfinite(nanos)) throw duck::OutOfRangeException("an INTERVAL can't be infinite");
        return interval_t{0, 0, nanos / kNanosPerMicro};
      });
}

}  // namespace

void KeepDaysOfSpans(duck::ClientContext& context, duck::LogicalOperator& plan) {
  bool makes_days = false;
  VisitExpressions(plan, [&](ExpressionPtr& value) { makes_days |= MakesDays(*value); });
  if (!makes_days) return;
  std::vector<const Expression*> all;
  VisitExpressions(plan, [&](ExpressionPtr& value) {
    if (IsComputation(context, *value)) all.push_back(value.get());
  });
  Computations checked;
  for (const Expression* computation : all) {
    if (ComputedSpans({computation}).ShowDays(context, plan)) checked.insert(computation);
  }
  ComputedSpans computed(checked);
  SpansWithDays with_days(context, checked);
  computed.Visit(plan);
  with_days.Visit(plan);
  VisitExpressions(plan, [&](ExpressionPtr& value) {
    if (checked.contains(value.get())) return CheckOperands(context, *value, with_days);
    if (!MakesDays(*value) || !computed.IsMarked(*CastFrom(*value))) return;
    ExpressionPtr span = std::move(value->Cast<duck::BoundCastExpression>().child);
    // Where differences mix with computed spans, 30 hours could be either.
    if (span->return_type.IsNested() || with_days.IsMarked(*span)) RequireNoDays(context, span);
    value = Call(context, kInHours, std::move(span));
  });
}

void RegisterChecksOfDays(duck::ExtensionLoader& loader) {
  const LogicalType interval = LogicalType::INTERVAL;
  const auto may_fail = [](duck::ScalarFunction function) {
    function.errors = duck::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
    return function;
  };
  duck::ScalarFunctionSet checks(kWithoutDays);
  checks.AddFunction(may_fail({{DurationType()}, DurationType(), RunWithoutDays<int64_t>}));
  checks.AddFunction(may_fail({{interval}, interval, RunWithoutDays<interval_t>}));
  loader.RegisterFunction(std::move(checks));
  loader.RegisterFunction(may_fail({kInHours, {DurationType()}, interval, RunInHours}));
}

}  // namespace lacuna::query::postgres
