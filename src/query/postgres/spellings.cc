#include "query/postgres/spellings.h"

#include <algorithm>
#include <set>
#include <string>
#include <utility>

#include "duckdb/common/type_visitor.hpp"
#include "duckdb/planner/expression/list.hpp"
#include "query/postgres/estimates.h"
#include "query/postgres/fences.h"
#include "query/postgres/json_fields.h"
#include "query/postgres/numeric.h"
#include "query/postgres/plan.h"
#include "query/types/column_tracer.h"
#include "query/types/exact_numbers.h"

namespace lacuna::query::postgres {
namespace {

using duck::ExpressionClass;
using duck::LogicalType;

constexpr const char* kAskedScale = "__pg_asked_scale";

bool HasFraction(const LogicalType& type) { return ScaleOf(type) > 0; }

bool HasSpellings(const LogicalType& type) {
  return duck::TypeVisitor::Contains(
      type, [](const LogicalType& part) { return HasFraction(part) || part.IsJSONType(); });
}

LogicalType Innermost(const LogicalType& type) {
  return type.id() == duck::LogicalTypeId::LIST ? Innermost(duck::ListType::GetChildType(type))
                                                : type;
}

// Whether a constant, or each of its items, is written with that many decimals.
bool HasScale(const duck::Value& value, int scale) {
  if (value.IsNull()) return true;
  if (value.type().id() == duck::LogicalTypeId::LIST) {
    return std::ranges::all_of(duck::ListValue::GetChildren(value),
                               [&](const duck::Value& item) { return HasScale(item, scale); });
  }
  const std::string text = value.ToString();
  const auto type = exact::ExactType({&text, 1});
  return type && ScaleOf(*type) >= scale;
}

bool Pads(const duck::BoundCastExpression& cast) {
  const int scale = ScaleOf(Innermost(cast.return_type));
  if (scale <= ScaleOf(Innermost(cast.child->return_type))) return false;
  return cast.child->GetExpressionClass() != ExpressionClass::BOUND_CONSTANT ||
         !HasScale(cast.child->Cast<duck::BoundConstantExpression>().value, scale);
}

class SpellingTracer final : public ColumnTracer {
 public:
  bool IsMarked(const duck::Expression& value) const override {
    static const std::set<std::string> kSetScale = {kAskedScale, "round", "trunc"};
    static const std::set<std::string> kTakeLongerScale = {"+", "-", "%"};
    const std::string name = FunctionOf(value);
    if (!HasSpellings(value.return_type) || IsOfDefinition(value) || kSetScale.contains(name)) {
      return false;
    }
    const ExpressionClass form = value.GetExpressionClass();
    if (form == ExpressionClass::BOUND_COLUMN_REF) return IsMarkedColumn(value);
    if (form == ExpressionClass::BOUND_CAST && Pads(value.Cast<duck::BoundCastExpression>()))
      return true;
    const auto parts = SourcesOf(value);
    if (name == "__pg_json_floats" && HasBlanksOrFractions(*parts[0])) return true;
    const auto marked =
        std::ranges::count_if(parts, [&](const duck::Expression* part) { return IsMarked(*part); });
    return kTakeLongerScale.contains(name) ? marked == std::ssize(parts) : marked > 0;
  }

 protected:
  bool MayHaveLostMark(const LogicalType& type) const override { return HasSpellings(type); }

 private:
  static bool HasBlanksOrFractions(const duck::Expression& json) {
    const std::string name = FunctionOf(json);
    return name == "json_object" || name == "json_array" ||
           std::ranges::any_of(SourcesOf(json), [](const duck::Expression* part) {
             return duck::TypeVisitor::Contains(part->return_type, [](const LogicalType& type) {
               return type.IsFloating() || HasFraction(type);
             });
           });
  }
};

void RefuseText(const LogicalType& type) {
  if (Innermost(type).IsJSONType()) {
    throw duck::NotImplementedException(
        "PostgreSQL's text for this JSON would have other blanks or digits; select it as json");
  }
  throw duck::NotImplementedException(
      "PostgreSQL's text for this NUMERIC may have fewer zeros, since its values have different "
      "scales; use round(x, n) first");
}

}  // namespace

ExpressionPtr WithAskedScale(duck::ClientContext& context, ExpressionPtr value) {
  if (!HasFraction(Innermost(value->return_type))) return value;
  return Call(context, kAskedScale, std::move(value));
}

void RefuseOtherSpellings(duck::ClientContext&, duck::LogicalOperator& plan) {
  SpellingTracer tracer;
  tracer.Visit(plan);
  VisitExpressions(plan, [&](ExpressionPtr& place) {
    if (FunctionOf(*place) == "__pg_json_text") {
      auto& field = place->Cast<duck::BoundFunctionExpression>();
      if (tracer.IsMarked(*field.children[0])) NoteBuiltJson(field);
    } else if (place->GetExpressionClass() == ExpressionClass::BOUND_CAST &&
               Innermost(place->return_type) == LogicalType::VARCHAR) {
      const duck::Expression& value = *place->Cast<duck::BoundCastExpression>().child;
      if (tracer.IsMarked(value)) RefuseText(value.return_type);
    }
  });
  VisitExpressions(plan, [](ExpressionPtr& place) {
    if (FunctionOf(*place) != kAskedScale) return;
    ExpressionPtr value = std::move(place->Cast<duck::BoundFunctionExpression>().children[0]);
    place = std::move(value);
  });
}

void RegisterMarkOfScales(duck::ExtensionLoader& loader) {
  const auto bind = [](duck::ClientContext&, duck::ScalarFunction& function,
                       duck::vector<ExpressionPtr>& arguments) {
    function.return_type = arguments[0]->return_type;
    return duck::unique_ptr<duck::FunctionData>();
  };
  duck::ScalarFunction mark(kAskedScale, {LogicalType::ANY}, LogicalType::ANY,
                            duck::ScalarFunction::NopFunction, bind);
  mark.null_handling = duck::FunctionNullHandling::SPECIAL_HANDLING;  // A null keeps its type.
  loader.RegisterFunction(std::move(mark));
}

}  // namespace lacuna::query::postgres
