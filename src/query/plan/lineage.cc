#include "query/plan/lineage.h"

#include <utility>

#include "duckdb/planner/expression/bound_columnref_expression.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "query/scan/table_scan.h"
#include "query/types/bound_values.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

// Nested projections can double an expression at each level.
constexpr size_t kInnerNodesMax = 64;

size_t InnerNodes(const duck::Expression& expression) {
  size_t count = 0;
  duck::ExpressionIterator::EnumerateChildren(expression, [&](const duck::Expression& child) {
    count = std::max<size_t>(count, 1) + InnerNodes(child);
  });
  return count;
}

}  // namespace

Lineage::Lineage(duck::LogicalGet& scan) : scan_(&scan), plan_(PlanOf(scan)) {
  const auto& columns = scan.GetColumnIds();
  for (size_t slot = 0; slot < columns.size(); ++slot) {
    if (columns[slot].IsVirtualColumn() && columns[slot].GetPrimaryIndex() != kFileNameColumn)
      continue;
    Define({scan.table_index, slot}, Reference(scan.GetColumnType(columns[slot]), slot));
  }
}

bool HasColumns(const duck::Expression& expression) {
  bool any = false;
  duck::ExpressionIterator::VisitExpression<duck::BoundColumnRefExpression>(
      expression, [&](const auto&) { any = true; });
  return any;
}

ExpressionPtr Lineage::Translate(const duck::Expression& expression) const {
  ExpressionPtr translated = TranslateWithSides(expression);
  return translated && !HasColumns(*translated) ? std::move(translated) : nullptr;
}

Condition Lineage::Bounded(duck::ClientContext& context, const duck::Expression& expression) const {
  ExpressionPtr translated = Translate(expression);
  if (!translated || translated->IsFoldable() || !IsOrdered(translated->return_type) ||
      !CompileBounds(context, *translated)) {
    return nullptr;
  }
  return Condition(translated.release());
}

ExpressionPtr Lineage::TranslateWithSides(const duck::Expression& expression) const {
  if (expression.IsVolatile()) return nullptr;
  ExpressionPtr copy = expression.Copy();
  return Substitute(copy) ? std::move(copy) : nullptr;
}

bool Lineage::Substitute(ExpressionPtr& expression) const {
  if (expression->GetExpressionClass() == duck::ExpressionClass::BOUND_COLUMN_REF) {
    const duck::ColumnBinding column = expression->Cast<duck::BoundColumnRefExpression>().binding;
    const auto known = columns_.find(column);
    if (known == columns_.end()) return sides.contains(column);
    expression = known->second->Copy();
    return true;
  }
  bool all = true;
  duck::ExpressionIterator::EnumerateChildren(
      *expression, [&](ExpressionPtr& child) { all = all && Substitute(child); });
  return all;
}

void Lineage::Define(duck::ColumnBinding column, ExpressionPtr value) {
  if (value && InnerNodes(*value) <= kInnerNodesMax) columns_[column].reset(value.release());
}

void Lineage::Alias(duck::ColumnBinding column, duck::ColumnBinding same_as) {
  const auto known = columns_.find(same_as);
  if (known != columns_.end()) columns_.emplace(column, Condition(known->second));
}

void Lineage::KeepOnly(const duck::column_binding_set_t& keys) {
  const auto is_other = [&](const auto& entry) { return !keys.contains(entry.first); };
  std::erase_if(columns_, is_other);
  std::erase_if(sides, is_other);
  grouped = true;
}

}  // namespace lacuna::query
