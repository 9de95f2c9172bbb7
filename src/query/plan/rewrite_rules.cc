#include "query/plan/rewrite_rules.h"

#include <algorithm>

#include "duckdb/optimizer/rule/comparison_simplification.hpp"
#include "duckdb/optimizer/rule/date_trunc_simplification.hpp"
#include "duckdb/optimizer/rule/in_clause_simplification.hpp"
#include "duckdb/optimizer/rule/move_constants.hpp"
#include "duckdb/optimizer/rule/timestamp_comparison.hpp"
#include "duckdb/planner/expression/bound_cast_expression.hpp"
#include "duckdb/planner/expression_iterator.hpp"

namespace lacuna::query {
namespace {

bool IsExactNumber(const duck::LogicalType& type) { return type.IsNumeric() && !type.IsFloating(); }

// DuckDB would also move a TRY_CAST, whose failures are nulls, a cast that rounds inside a list,
// and one between zoned and local nanoseconds, which it takes for one type.
bool CanMoveToConstant(const duck::BoundCastExpression& cast) {
  return !cast.try_cast && IsExactNumber(cast.child->return_type) &&
         IsExactNumber(cast.return_type);
}

// For a rule that turns `cast(x) = constant` into `x = cast(constant)`.
template <typename Rule>
class ForExactNumbers : public Rule {
 public:
  using Rule::Rule;

  ExpressionPtr Apply(duck::LogicalOperator& op,
                      duck::vector<duck::reference<duck::Expression>>& bindings, bool& changed,
                      bool is_root) override {
    bool sound = true;
    duck::ExpressionIterator::EnumerateChildren(bindings[0].get(), [&](duck::Expression& side) {
      if (side.GetExpressionClass() != duck::ExpressionClass::BOUND_CAST) return;
      sound &= side.IsFoldable() || CanMoveToConstant(side.Cast<duck::BoundCastExpression>());
    });
    return sound ? Rule::Apply(op, bindings, changed, is_root) : nullptr;
  }
};

template <typename Rule>
void Remove(duck::ExpressionRewriter& rewriter) {
  const auto removed = std::ranges::remove_if(rewriter.rules, [](const auto& rule) {
    return dynamic_cast<const Rule*>(rule.get()) != nullptr;
  });
  rewriter.rules.erase(removed.begin(), removed.end());
}

template <typename Rule>
void LimitToExactNumbers(duck::ExpressionRewriter& rewriter) {
  Remove<Rule>(rewriter);
  rewriter.rules.push_back(duck::make_uniq<ForExactNumbers<Rule>>(rewriter));
}

}  // namespace

void KeepOnlySoundRules(duck::ExpressionRewriter& rewriter) {
  // These make a range of an hour or a day, as if clocks never changed and no time were infinite.
  Remove<duck::DateTruncSimplificationRule>(rewriter);
  Remove<duck::TimeStampComparison>(rewriter);
  // This one fails on a UBIGINT above 2^63, and calls `x * -1 > -128` false for every TINYINT.
  Remove<duck::MoveConstantsRule>(rewriter);
  LimitToExactNumbers<duck::ComparisonSimplificationRule>(rewriter);
  LimitToExactNumbers<duck::InClauseSimplificationRule>(rewriter);
}

}  // namespace lacuna::query
