#include "query/types/time/bound_casts.h"

#include <algorithm>
#include <atomic>
#include <set>
#include <string_view>
#include <utility>
#include <vector>

#include "duckdb/common/exception/conversion_exception.hpp"
#include "duckdb/common/type_visitor.hpp"
#include "duckdb/common/types/decimal.hpp"
#include "duckdb/common/vector_operations/binary_executor.hpp"
#include "duckdb/function/drawn_once.hpp"
#include "duckdb/function/lambda_functions.hpp"
#include "duckdb/planner/expression/bound_cast_expression.hpp"
#include "duckdb/planner/expression/bound_comparison_expression.hpp"
#include "duckdb/planner/expression/bound_constant_expression.hpp"
#include "duckdb/planner/expression/bound_function_expression.hpp"
#include "duckdb/planner/expression/bound_window_expression.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/planner/logical_operator_visitor.hpp"
#include "duckdb/planner/operator/logical_comparison_join.hpp"
#include "query/definition.h"
#include "query/query_state.h"
#include "query/types/exact_numbers.h"
#include "query/types/expressions.h"
#include "query/types/file_types.h"
#include "query/types/narrow_floats.h"
#include "query/types/nested_text.h"
#include "query/types/rounded_text.h"
#include "query/types/row_lists.h"
#include "query/types/time/digits.h"
#include "query/types/time/parts.h"
#include "query/types/time/text.h"

namespace lacuna::query {
namespace {

using duck::BoundCastExpression;
using duck::ExpressionClass;
using duck::LogicalType;
using duck::LogicalTypeId;

constexpr const char* kUncutText = "__uncut_text";

BoundCastExpression* AsCast(duck::Expression& expression) {
  if (expression.GetExpressionClass() != ExpressionClass::BOUND_CAST) return nullptr;
  return &expression.Cast<BoundCastExpression>();
}

// Quoted text or a parameter, in a cast that drops its last digits.
bool IsRoundedConstant(duck::Expression& expression) {
  const BoundCastExpression* cast = AsCast(expression);
  if (cast == nullptr || cast->try_cast ||
      cast->child->GetExpressionClass() != ExpressionClass::BOUND_CONSTANT) {
    return false;
  }
  const LogicalType* nanos = NanoType(cast->return_type);
  const duck::Value& value = cast->child->Cast<duck::BoundConstantExpression>().value;
  if (nanos == nullptr || cast->return_type != MicroType(*nanos) || value.IsNull()) return false;
  if (IsNanos(value.type())) return LastDigits(value.GetValueUnsafe<int64_t>()) != 0;
  return value.type() == LogicalType::VARCHAR &&
         IsFinerThan(duck::StringValue::Get(value), cast->return_type);
}

bool IsCoarse(const LogicalType& type) {
  return type.id() == LogicalTypeId::DATE || type.id() == LogicalTypeId::TIMESTAMP_SEC ||
         type.id() == LogicalTypeId::TIMESTAMP_MS;
}

// The cast that the binder has added for a comparison, if `side` is one. Such a cast has the
// location of its operand, and one that is written in the SQL has its own.
BoundCastExpression* AsAddedCast(duck::Expression& side) {
  BoundCastExpression* cast = AsCast(side);
  const bool is_added = cast != nullptr && !cast->try_cast &&
                        cast->GetQueryLocation() == cast->child->GetQueryLocation();
  return is_added ? cast : nullptr;
}

bool IsSpeltOut(duck::Expression& side) {
  const BoundCastExpression* cast = AsAddedCast(side);
  return cast != nullptr && SpellsOutAPart(cast->child->return_type, cast->return_type);
}

BoundCastExpression* AsAddedCastOfText(duck::Expression& side) {
  BoundCastExpression* cast = AsAddedCast(side);
  return cast != nullptr && cast->child->return_type == LogicalType::VARCHAR ? cast : nullptr;
}

BoundCastExpression* AsAddedCastToTime(duck::Expression& side) {
  BoundCastExpression* cast = AsAddedCastOfText(side);
  if (cast == nullptr) return nullptr;
  const LogicalType& type = cast->return_type;
  return IsCoarse(type) || (NanoType(type) != nullptr && !IsNanos(type)) ? cast : nullptr;
}

void PassUncutText(duck::DataChunk& in, duck::ExpressionState&, duck::Vector& out) {
  duck::BinaryExecutor::Execute<duck::string_t, bool, duck::string_t>(
      in.data[0], in.data[1], out, in.size(), [](const duck::string_t& text, bool is_cut) {
        if (!is_cut) return text;
        throw duck::ConversionException(
            "the text '%s' is finer than the time that it is compared with. Cast it: to that "
            "type to cut it, or to TIMESTAMP_NS to keep it whole",
            text.GetString());
      });
  duck::StringVector::AddHeapReference(out, in.data[0]);
}

bool Compares(const duck::Expression& expression) {
  return expression.GetExpressionClass() == ExpressionClass::BOUND_COMPARISON ||
         expression.GetExpressionClass() == ExpressionClass::BOUND_BETWEEN ||
         expression.GetExpressionType() == duck::ExpressionType::COMPARE_IN ||
         expression.GetExpressionType() == duck::ExpressionType::COMPARE_NOT_IN;
}

// Whether it gives its arguments a common type, and returns some as they are.
bool PassesValuesOn(const duck::Expression& expression) {
  static const std::set<std::string_view> kNames = {"array_value", "greatest",   "least",
                                                    "list_pack",   "list_value", "unpivot_list"};
  if (expression.GetExpressionClass() == ExpressionClass::BOUND_FUNCTION)
    return kNames.contains(expression.Cast<duck::BoundFunctionExpression>().function.name);
  return expression.GetExpressionClass() == ExpressionClass::BOUND_CASE ||
         expression.GetExpressionType() == duck::ExpressionType::OPERATOR_COALESCE;
}

// Whether it looks for its second argument among the items of a list or the keys of a map.
bool Searches(const duck::BoundFunctionExpression& call) {
  static const std::set<std::string_view> kNames = {
      "contains",      "list_contains",     "list_has",       "array_contains", "array_has",
      "list_position", "list_indexof",      "array_position", "array_indexof",  "map_contains",
      "map_extract",   "map_extract_value", "element_at"};
  if (!kNames.contains(call.function.name)) return false;
  const LogicalTypeId searched = call.children[0]->return_type.id();
  return searched == LogicalTypeId::LIST || searched == LogicalTypeId::MAP;
}

LogicalType WithKeysOf(const LogicalType& key, const LogicalType& searched) {
  if (searched.id() == LogicalTypeId::LIST) return LogicalType::LIST(key);
  return LogicalType::MAP(key, duck::MapType::ValueType(searched));
}

class Mender : public duck::LogicalOperatorVisitor {
 public:
  explicit Mender(duck::ClientContext& context) : context_(context) {}

  void VisitOperator(duck::LogicalOperator& op) override {
    if (auto* join = dynamic_cast<duck::LogicalComparisonJoin*>(&op)) {
      for (duck::JoinCondition& condition : join->conditions) {
        BindAgain(condition.right);
        CompareExactly({&condition.left, &condition.right});
      }
    }
    LogicalOperatorVisitor::VisitOperator(op);
    // A set operation and VALUES cast their columns here.
    if (op.type == duck::LogicalOperatorType::LOGICAL_PROJECTION ||
        op.type == duck::LogicalOperatorType::LOGICAL_EXPRESSION_GET) {
      EnumerateExpressions(op, [&](ExpressionPtr* column) { KeepIntegerWhole(*column); });
    }
  }

  void VisitExpression(ExpressionPtr* place) override {
    duck::Expression& expression = **place;
    VisitExpressionChildren(expression);
    if (PassesValuesOn(expression)) {
      duck::ExpressionIterator::EnumerateChildren(
          expression, [&](ExpressionPtr& value) { KeepIntegerWhole(value); });
    }
    if (BoundCastExpression* cast = AsCast(expression)) {
      MendCast(*cast, *place);
    } else if (expression.GetExpressionClass() == ExpressionClass::BOUND_WINDOW) {
      BindAgain(expression.Cast<duck::BoundWindowExpression>().default_expr);
    } else if (expression.GetExpressionClass() == ExpressionClass::BOUND_FUNCTION) {
      MendCall(expression.Cast<duck::BoundFunctionExpression>(), *place);
    } else if (Compares(expression)) {
      ComparedSides sides;
      duck::ExpressionIterator::EnumerateChildren(
          expression, [&](ExpressionPtr& side) { sides.push_back(&side); });
      CompareExactly(sides);
      if (!IsRowInList(expression)) return;
      for (ExpressionPtr* side : sides) {
        if ((*side)->IsVolatile()) *side = DrawnOnce(std::move(*side));
      }
      *place = ComparedByFields(context_, expression);
    }
  }

 private:
  // The binder makes these two casts without the query, and so with no zone and none of our own.
  void BindAgain(ExpressionPtr& expression) {
    BoundCastExpression* cast = expression ? AsCast(*expression) : nullptr;
    if (cast == nullptr) return;
    const auto is_time = [](const LogicalType& type) { return type.IsTemporal() || IsNanos(type); };
    const LogicalType type = cast->return_type;
    if (!duck::TypeVisitor::Contains(type, is_time) &&
        !duck::TypeVisitor::Contains(cast->child->return_type, is_time)) {
      return;
    }
    const duck::optional_idx location = cast->GetQueryLocation();
    expression =
        BoundCastExpression::AddCastToType(context_, std::move(cast->child), type, cast->try_cast);
    expression->SetQueryLocation(location);
  }

  ExpressionPtr CastTo(ExpressionPtr value, const LogicalType& type) {
    return BoundCastExpression::AddCastToType(context_, std::move(value), type);
  }

  // Copies of the result give a row one value.
  ExpressionPtr DrawnOnce(ExpressionPtr value) {
    // The binder's own numbers count up from zero.
    static std::atomic<uint64_t> number = UINT64_MAX;
    duck::vector<ExpressionPtr> arguments;
    arguments.push_back(std::move(value));
    arguments.push_back(Constant(duck::Value::UBIGINT(number--)));
    arguments.push_back(Constant(duck::Value::UBIGINT(0)));
    return Call(context_, duck::DrawnOnce::NAME, std::move(arguments));
  }

  // Whether the cast drops a part of its text. Only a date may have white space after it.
  ExpressionPtr Cuts(const BoundCastExpression& cast) {
    const LogicalType& type = cast.return_type;
    const auto differs_as = [&](const LogicalType& finer) {
      return duck::make_uniq<duck::BoundComparisonExpression>(
          duck::ExpressionType::COMPARE_NOTEQUAL, CastTo(cast.Copy(), finer),
          CastTo(Call(context_, "rtrim", cast.child->Copy(), Constant(duck::Value(" \t\n\v\f\r"))),
                 finer));
    };
    if (!IsCoarse(type)) return differs_as(*NanoType(type));
    // Nanoseconds end in 2262.
    duck::vector<ExpressionPtr> tests;
    tests.push_back(differs_as(LogicalType::TIMESTAMP));
    tests.push_back(differs_as(LocalNanosType()));
    return AnyOf(std::move(tests));
  }

  bool HasPostgresMeaning(const duck::Expression& expression) const {
    const duck::optional_idx location = expression.GetQueryLocation();
    const auto query = QueryState::Find(context_);  // A publisher's condition has none.
    return query && query->dialect.postgres &&
           (!location.IsValid() || PlaceOf(location.GetIndex()) < kDefinitionLocations);
  }

  // Quoted text keeps its time of day beside a date. A column of text fails where it would be cut.
  void KeepTextWhole(const ComparedSides& sides) {
    bool needs_micros = false;
    for (ExpressionPtr* side : sides) {
      BoundCastExpression* cast = AsAddedCastToTime(**side);
      if (cast == nullptr || HasPostgresMeaning(*cast)) continue;
      if (cast->child->GetExpressionClass() != ExpressionClass::BOUND_CONSTANT) {
        if (cast->child->IsVolatile()) cast->child = DrawnOnce(std::move(cast->child));
        cast->child = Call(context_, kUncutText, cast->child->Copy(), Cuts(*cast));
      } else if (IsCoarse(cast->return_type)) {
        const auto cuts = ConstantValue(context_, *Cuts(*cast));
        needs_micros |= cuts && !cuts->IsNull() && duck::BooleanValue::Get(*cuts);
      }
    }
    if (!needs_micros) return;
    for (ExpressionPtr* side : sides) {
      BoundCastExpression* cast = AsAddedCastToTime(**side);
      *side = CastTo(std::move(cast != nullptr ? cast->child : *side), LogicalType::TIMESTAMP);
    }
  }

  // The decimal places of the quoted number in `side`, if its cast would round it, or else 0.
  uint8_t PlacesIfRounded(duck::Expression& side) {
    const BoundCastExpression* cast = AsAddedCastOfText(side);
    if (cast == nullptr || HasPostgresMeaning(*cast) ||
        cast->child->GetExpressionClass() != ExpressionClass::BOUND_CONSTANT) {
      return 0;
    }
    const duck::Value& value = cast->child->Cast<duck::BoundConstantExpression>().value;
    if (value.IsNull()) return 0;
    const auto type = exact::ExactType({&duck::StringValue::Get(value), 1});
    if (!type || duck::DecimalType::GetScale(*type) == 0) return 0;
    const uint8_t places = duck::DecimalType::GetScale(*type);
    const LogicalType wide = LogicalType::DECIMAL(duck::Decimal::MAX_WIDTH_DECIMAL, places);
    const auto written = ConstantValue(context_, *CastTo(cast->child->Copy(), wide));
    const auto taken = ConstantValue(context_, *CastTo(cast->Copy(), wide));
    return written && taken && *written != *taken ? places : 0;
  }

  // A quoted number keeps its places beside an integer or a decimal that has fewer.
  void KeepPlaces(const ComparedSides& sides) {
    const LogicalType type = (*sides[0])->return_type;
    uint8_t width = 0;
    uint8_t scale = 0;
    if (!type.IsNumeric() || type.IsFloating() || type.HasAlias() ||
        !type.GetDecimalProperties(width, scale))
      return;
    uint8_t places = scale;
    for (ExpressionPtr* side : sides) places = std::max(places, PlacesIfRounded(**side));
    if (places == scale) return;
    const LogicalType finer = LogicalType::DECIMAL(
        std::min<int>(width - scale + places, duck::Decimal::MAX_WIDTH_DECIMAL), places);
    for (ExpressionPtr* side : sides) {
      BoundCastExpression* cast = AsAddedCastOfText(**side);
      *side = CastTo(std::move(cast != nullptr ? cast->child : *side), finer);
    }
  }

  void CastUp(ExpressionPtr& time, const LogicalType& type) {
    if (IsRoundedConstant(*time)) {
      const LogicalType& nanos = *NanoType(time->return_type);
      time = BoundCastExpression::AddCastToType(context_, std::move(AsCast(*time)->child), nanos);
    }
    time = BoundCastExpression::AddCastToType(context_, std::move(time), type);
  }

  // Any other text fails where it would be rounded.
  void GuardPlaces(ExpressionPtr& side) {
    if (side->GetExpressionClass() == ExpressionClass::BOUND_FUNCTION) {
      auto& call = side->Cast<duck::BoundFunctionExpression>();
      // The binder puts this around the sides of a comparison of intervals.
      if (call.function.name == "normalized_interval") GuardPlaces(call.children[0]);
    }
    const BoundCastExpression* cast = AsAddedCast(*side);
    if (cast != nullptr && !(HasPostgresMeaning(*cast) && cast->child->IsFoldable()))
      ForbidRounding(context_, side);
  }

  bool RoundsInteger(duck::Expression& value) const {
    return AsAddedCast(value) != nullptr && MayRoundInteger(context_, value) &&
           !HasPostgresMeaning(value);
  }

  // A constant is only a way to write a FLOAT, as in least(px, 2147483647).
  void KeepIntegerWhole(ExpressionPtr& value) {
    if (RoundsInteger(*value) && !value->IsFoldable()) ForbidRoundedInteger(context_, value);
  }

  void CompareExactly(const ComparedSides& sides) {
    if (std::ranges::any_of(sides, [](ExpressionPtr* side) { return IsSpeltOut(**side); })) {
      const LogicalType whole = (*sides[0])->return_type;
      for (ExpressionPtr* side : sides) {
        if (BoundCastExpression* cast = AsAddedCast(**side)) *side = std::move(cast->child);
      }
      return BindByParts(context_, sides, whole, std::bind_front(&Mender::CompareExactly, this));
    }
    KeepTextWhole(sides);
    KeepPlaces(sides);
    CompareAsDoubles(context_, sides, std::bind_front(&Mender::RoundsInteger, this));
    for (ExpressionPtr* side : sides) GuardPlaces(*side);
    if (std::ranges::none_of(sides, [](ExpressionPtr* side) { return IsRoundedConstant(**side); }))
      return;
    const LogicalType& nanos = *NanoType((*sides[0])->return_type);
    for (ExpressionPtr* side : sides) CastUp(*side, nanos);
  }

  void MendCall(duck::BoundFunctionExpression& call, ExpressionPtr& place) {
    auto* lambda = dynamic_cast<duck::ListLambdaBindData*>(call.bind_info.get());
    if (lambda != nullptr && lambda->lambda_expr) VisitExpression(&lambda->lambda_expr);
    if (!Searches(call)) return;
    GuardPlaces(call.children[0]);
    ExpressionPtr& sought = call.children[1];
    const LogicalType before = sought->return_type;
    CompareExactly({&sought});
    if (sought->return_type == before) return;
    const LogicalType finer = WithKeysOf(sought->return_type, call.children[0]->return_type);
    place = Call(context_, call.function.name, CastTo(std::move(call.children[0]), finer),
                 std::move(sought));
  }

  void MendCast(BoundCastExpression& cast, ExpressionPtr& place) {
    const LogicalType type = cast.return_type;
    const auto has = [&](auto part) {
      return duck::TypeVisitor::Contains(cast.child->return_type, part);
    };
    if (IsNanos(type) && IsRoundedConstant(*cast.child)) {
      CastUp(cast.child, type);
      place = std::move(cast.child);
    } else if (type.IsJSONType() && (has(IsNanos) || has(LogicalTypeId::TIMESTAMP_TZ))) {
      // DuckDB's cast ignores the query's zone, and gives bare text for a type under an alias.
      place = Call(context_, "to_json", std::move(cast.child));
    } else if (type.id() == LogicalTypeId::VARIANT && has(IsNanos)) {
      place = BoundCastExpression::AddCastToType(
          context_, WithAliasesAsText(context_, std::move(cast.child)), type);
    }
  }

  duck::ClientContext& context_;
};

}  // namespace

void RegisterUncutText(duck::ExtensionLoader& loader) {
  duck::ScalarFunction function(kUncutText, {LogicalType::VARCHAR, LogicalType::BOOLEAN},
                                LogicalType::VARCHAR, PassUncutText);
  function.errors = duck::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
  loader.RegisterFunction(std::move(function));
  RegisterUnroundedText(loader);
  RegisterUnroundedInteger(loader);
  RegisterRowLists(loader);
}

void MendTimeCasts(duck::ClientContext& context, duck::LogicalOperator& plan) {
  Mender(context).VisitOperator(plan);
}

void MendTimeCasts(duck::ClientContext& context, ExpressionPtr& expression) {
  Mender(context).VisitExpression(&expression);
}

}  // namespace lacuna::query
