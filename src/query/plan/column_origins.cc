#include "query/plan/column_origins.h"

#include <algorithm>
#include <unordered_set>

#include "duckdb/planner/expression/bound_columnref_expression.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/planner/operator/logical_aggregate.hpp"
#include "duckdb/planner/operator/logical_cteref.hpp"
#include "duckdb/planner/operator/logical_join.hpp"
#include "duckdb/planner/operator/logical_materialized_cte.hpp"

namespace lacuna::query {
namespace {

using duck::Expression;
using duck::LogicalOperator;
using Type = duck::LogicalOperatorType;

// Each subquery that uses a column twice doubles what is written out.
constexpr size_t kColumnsWrittenMax = 100'000;

LogicalOperator* QueryOfCte(LogicalOperator& op, duck::idx_t index) {
  if (op.type == Type::LOGICAL_MATERIALIZED_CTE &&
      op.Cast<duck::LogicalMaterializedCTE>().table_index == index) {
    return op.children[0].get();
  }
  for (auto& child : op.children) {
    if (LogicalOperator* query = QueryOfCte(*child, index)) return query;
  }
  return nullptr;
}

duck::vector<ExpressionPtr> ColumnsOf(LogicalOperator& op) {
  op.ResolveOperatorTypes();
  duck::vector<ExpressionPtr> columns;
  for (const duck::ColumnBinding& binding : op.GetColumnBindings()) {
    columns.push_back(
        duck::make_uniq<duck::BoundColumnRefExpression>(op.types[columns.size()], binding));
  }
  return columns;
}

class Search {
 public:
  Search(LogicalOperator& root, const TestOfPair& test) : root_(root), test_(test) {}

  bool Holds(LogicalOperator& op, const Expression& first, const Expression& second) {
    if (test_(first, second)) return true;
    // `values` are the first columns of `op`, as it makes them of those of `input`.
    const auto through = [&](const duck::vector<ExpressionPtr>& values, LogicalOperator& input) {
      const duck::idx_t table = op.GetColumnBindings()[0].table_index;
      return Holds(input, *WrittenOut(first, table, values), *WrittenOut(second, table, values));
    };
    const auto in_part = [&](const auto& part) { return through(ColumnsOf(*part), *part); };
    switch (op.type) {
      case Type::LOGICAL_PROJECTION:
        return through(op.expressions, *op.children[0]);
      case Type::LOGICAL_AGGREGATE_AND_GROUP_BY: {
        const auto& keys = op.Cast<duck::LogicalAggregate>().groups;
        return !keys.empty() && through(keys, *op.children[0]);
      }
      case Type::LOGICAL_CTE_REF: {
        LogicalOperator* query = QueryOfCte(root_, op.Cast<duck::LogicalCTERef>().cte_index);
        return query != nullptr && in_part(query);
      }
      case Type::LOGICAL_UNION:
        return std::ranges::all_of(op.children, in_part);
      case Type::LOGICAL_EXCEPT:
      case Type::LOGICAL_INTERSECT:
        return in_part(op.children[0]);
      default:  // Any other leaves its inputs' columns their names.
        return std::ranges::any_of(op.children, [&](const auto& input) {
          return Reads(first, *input) && Holds(*input, first, second);
        });
    }
  }

 private:
  static bool Reads(const Expression& expression, LogicalOperator& op) {
    std::unordered_set<duck::idx_t> tables;
    duck::LogicalJoin::GetExpressionBindings(*expression.Copy(), tables);
    return std::ranges::any_of(op.GetColumnBindings(), [&](const duck::ColumnBinding& column) {
      return tables.contains(column.table_index);
    });
  }

  ExpressionPtr WrittenOut(const Expression& expression, duck::idx_t table,
                           const duck::vector<ExpressionPtr>& values) {
    ExpressionPtr copy = expression.Copy();
    duck::ExpressionIterator::VisitExpressionMutable<duck::BoundColumnRefExpression>(
        copy, [&](duck::BoundColumnRefExpression& column, ExpressionPtr& place) {
          if (++columns_written_ > kColumnsWrittenMax) {
            throw duck::BinderException(
                "the ends of this ASOF join's span are too intricate to tell its direction; write "
                "the inequality that looks back first, or move the other to WHERE");
          }
          if (column.binding.table_index == table)
            place = values[column.binding.column_index]->Copy();
        });
    return copy;
  }

  LogicalOperator& root_;
  const TestOfPair& test_;
  size_t columns_written_ = 0;
};

}  // namespace

bool HoldsWhereComputed(LogicalOperator& root, LogicalOperator& op, const Expression& first,
                        const Expression& second, const TestOfPair& test) {
  return Search(root, test).Holds(op, first, second);
}

}  // namespace lacuna::query
