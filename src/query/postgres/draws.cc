#include "query/postgres/draws.h"

#include <algorithm>
#include <array>
#include <map>

#include "duckdb/function/drawn_once.hpp"

namespace lacuna::query::postgres {
namespace {

// The binder's own numbers count up from 0, and those of casts down from the largest.
constexpr uint64_t kFirstNumber = uint64_t{1} << 62;

bool IsDraw(duck::ParsedExpression& expression) {
  return std::ranges::any_of(std::array{"random", "gen_random_uuid", "uuid", "uuidv4", "uuidv7"},
                             [&](const char* name) { return AsCall(expression, name) != nullptr; });
}

bool IsLambda(const Parsed& expression) {
  return expression->GetExpressionClass() == duck::ExpressionClass::LAMBDA;
}

}  // namespace

void MarkDraws(duck::QueryNode& query) {
  uint64_t lambdas = 0;
  uint64_t number = kFirstNumber;
  const auto mark = [&](Parsed& place) {
    if (IsLambda(place)) --lambdas;
    if (!IsDraw(*place)) return;
    Parsed draw = place->Copy();
    draw->ClearAlias();
    Replace(place, duck::make_uniq<duck::FunctionExpression>(
                       duck::DrawnOnce::NAME,
                       ListOf(std::move(draw), Literal(duck::Value::UBIGINT(number++)),
                              Literal(duck::Value::UBIGINT(lambdas)))));
  };
  Visitor{.before = [&](Parsed& place) { lambdas += IsLambda(place) ? 1 : 0; }, .after = mark}
      .Visit(query);
}

void UnmarkLoneDraws(duck::QueryNode& query) {
  std::map<std::string, int> copies;
  const auto count = [&](Parsed& place) {
    if (AsCall(*place, duck::DrawnOnce::NAME) != nullptr) ++copies[place->ToString()];
  };
  const auto unmark = [&](Parsed& place) {
    duck::FunctionExpression* mark = AsCall(*place, duck::DrawnOnce::NAME);
    if (mark != nullptr && copies[mark->ToString()] == 1 && !mark->children.empty())
      Replace(place, std::move(mark->children[0]));
  };
  Visitor{.before = count}.Visit(query);
  Visitor{.after = unmark}.Visit(query);
}

}  // namespace lacuna::query::postgres
