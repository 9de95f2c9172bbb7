#include "query/postgres/checks.h"

#include <algorithm>
#include <cmath>
#include <set>
#include <string>
#include <utility>

#include "duckdb/common/enums/date_part_specifier.hpp"
#include "duckdb/planner/expression/bound_function_expression.hpp"
#include "query/postgres/plan.h"
#include "query/types/expressions.h"

namespace lacuna::query::postgres {
namespace {

using duck::DataChunk;
using duck::idx_t;
using duck::Vector;

bool IsFinite(const duck::Value& number) {
  return number.IsNull() || std::isfinite(number.GetValue<double>());
}

bool IsFiniteAndNotZero(const duck::Value& number) {
  return number.type().IsFloating() && IsFinite(number) && number.GetValue<double>() != 0;
}

template <typename Float, bool kMayUnderflow>
void CheckFloats(DataChunk& rows, Vector& result) {
  duck::UnifiedVectorFormat values;
  result.ToUnifiedFormat(rows.size(), values);
  for (idx_t row = 0; row < rows.size(); ++row) {
    const idx_t index = values.sel->get_index(row);
    if (!values.validity.RowIsValid(index)) continue;
    const Float value = duck::UnifiedVectorFormat::GetData<Float>(values)[index];
    if ((!std::isfinite(value) && std::ranges::all_of(ValuesAt(rows, row), IsFinite)) ||
        (kMayUnderflow && value == 0 &&
         std::ranges::all_of(ValuesAt(rows, row), IsFiniteAndNotZero))) {
      throw duck::OutOfRangeException("value out of range: the result would be %s",
                                      result.GetValue(row).ToString());
    }
  }
}

// Of an infinite time these fields are infinite to PostgreSQL, and the others are NULL.
bool GrowsWithTime(const std::string& field) {
  using enum duck::DatePartSpecifier;
  duck::DatePartSpecifier part{};
  return field == "epoch_us" || field == "epoch_ns" ||
         (duck::TryGetDatePartSpecifier(field, part) &&
          std::set{EPOCH, YEAR, ISOYEAR, DECADE, CENTURY, MILLENNIUM, JULIAN_DAY}.contains(part));
}

[[noreturn]] void RefuseInfiniteField() {
  throw duck::NotImplementedException(
      "this field of an infinite time would be infinite; leave those out with isfinite");
}

void CheckFields(DataChunk& rows, Vector& result) {
  duck::UnifiedVectorFormat times;
  duck::UnifiedVectorFormat fields;
  rows.data.back().ToUnifiedFormat(rows.size(), times);
  result.ToUnifiedFormat(rows.size(), fields);
  if (fields.validity.AllValid()) return;
  for (idx_t row = 0; row < rows.size(); ++row) {
    if (!fields.validity.RowIsValid(fields.sel->get_index(row)) &&
        times.validity.RowIsValid(times.sel->get_index(row)) &&
        (rows.ColumnCount() == 1 || GrowsWithTime(rows.GetValue(0, row).ToString()))) {
      RefuseInfiniteField();
    }
  }
}

using Check = void (*)(DataChunk&, Vector&);

// Null if it needs none.
Check CheckFor(const duck::BoundFunctionExpression& call) {
  static const std::set<std::string> kMayOverflow = {"+",       "-",     "acosh",
                                                     "degrees", "gamma", "lgamma"};
  static const std::set<std::string> kMayUnderflow = {"*",     "/",  "__pg_checked/", "^", "pow",
                                                      "power", "exp"};
  const std::string& name = call.function.name;
  if (name == "date_part" || (call.children.size() == 1 && GrowsWithTime(name))) return CheckFields;
  if (!call.return_type.IsFloating()) return nullptr;
  const bool is_real = call.return_type == duck::LogicalType::FLOAT;
  if (kMayUnderflow.contains(name))
    return is_real ? CheckFloats<float, true> : CheckFloats<double, true>;
  if (!kMayOverflow.contains(name)) return nullptr;
  return is_real ? CheckFloats<float, false> : CheckFloats<double, false>;
}

// Stands in for the callback of a function.
struct Checked {
  duck::scalar_function_t run;
  Check check;

  void operator()(DataChunk& rows, duck::ExpressionState& state, Vector& result) const {
    run(rows, state, result);
    check(rows, result);
  }
};

}  // namespace

void CheckField(const std::string& field, const duck::Value& time) {
  if (GrowsWithTime(field) && time.ToString().ends_with("infinity")) RefuseInfiniteField();
}

void CheckResults(duck::ClientContext&, duck::LogicalOperator& plan) {
  VisitExpressions(plan, [](ExpressionPtr& expression) {
    if (expression->GetExpressionClass() != duck::ExpressionClass::BOUND_FUNCTION) return;
    auto& call = expression->Cast<duck::BoundFunctionExpression>();
    duck::scalar_function_t& callback = call.function.function;
    const Check check = CheckFor(call);
    if (check != nullptr && callback.target<Checked>() == nullptr)
      callback = Checked{std::move(callback), check};
  });
}

}  // namespace lacuna::query::postgres
