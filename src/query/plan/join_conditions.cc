#include "query/plan/join_conditions.h"

#include <utility>

namespace lacuna::query {

bool IsEquality(const duck::JoinCondition& condition) {
  return condition.comparison == duck::ExpressionType::COMPARE_EQUAL ||
         condition.comparison == duck::ExpressionType::COMPARE_NOT_DISTINCT_FROM;
}

void Flip(duck::JoinCondition& condition) {
  std::swap(condition.left, condition.right);
  condition.comparison = duck::FlipComparisonExpression(condition.comparison);
}

void Flip(duck::LogicalComparisonJoin& join) {
  std::swap(join.children[0], join.children[1]);
  std::swap(join.left_projection_map, join.right_projection_map);
  for (duck::JoinCondition& condition : join.conditions) Flip(condition);
  join.join_type = duck::InverseJoinType(join.join_type);
  join.delim_flipped = !join.delim_flipped;
}

}  // namespace lacuna::query
