#include "query/plan/side_filter.h"

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "base/mutex.h"
#include "duckdb/planner/expression/bound_columnref_expression.hpp"
#include "duckdb/planner/expression/bound_conjunction_expression.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "query/plan/joins.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::BoundColumnRefExpression;
using duck::ColumnBinding;
using duck::Expression;
using duck::ExpressionIterator;

// How many copies of the filter step 1 may make. A copy of a mark's list of keys is much larger.
constexpr size_t kCopiesMax = 1024;
constexpr size_t kCopiesWithMarksMax = 8;

// Keeps every row, since values that compare equal, such as 1 month and 30 days, may act otherwise.
class SideRows : public Watcher {
 public:
  explicit SideRows(std::vector<ColumnBinding> columns) : columns_(std::move(columns)) {}

  bool Observe(duck::DataChunk& values) override {
    const MutexLock lock(mutex_);
    if (rows_.size() + values.size() > kCopiesMax) return false;
    for (size_t row = 0; row < values.size(); ++row) rows_.push_back(ValuesAt(values, row));
    return true;
  }

  // Step 1. It leaves the filter as it is if that would take more than `copies_left`.
  ExpressionPtr Expand(ExpressionPtr filter, size_t& copies_left) const {
    const MutexLock lock(mutex_);
    if (!saw_all() || rows_.size() > copies_left) return filter;
    copies_left /= std::max<size_t>(rows_.size(), 1);
    duck::vector<ExpressionPtr> copies;
    for (const KeyRow& row : rows_) {
      ExpressionIterator::VisitExpressionMutable<BoundColumnRefExpression>(
          copies.emplace_back(filter->Copy()), [&](const auto& column, ExpressionPtr& place) {
            const auto found = std::ranges::find(columns_, column.binding);
            if (found != columns_.end()) place = Constant(row[found - columns_.begin()]);
          });
    }
    return AnyOf(std::move(copies));
  }

 private:
  const std::vector<ColumnBinding> columns_;
  mutable Mutex mutex_;
  std::vector<KeyRow> rows_ LACUNA_GUARDED_BY(mutex_);
};

// Replaces each part under AND and OR. Null stands for true, from `replace` and in the result.
ExpressionPtr Weaken(const Expression& filter,
                     const std::function<ExpressionPtr(const Expression&)>& replace) {
  if (filter.GetExpressionClass() != duck::ExpressionClass::BOUND_CONJUNCTION) {
    return replace(filter);
  }
  const bool any = filter.GetExpressionType() == duck::ExpressionType::CONJUNCTION_OR;
  duck::vector<ExpressionPtr> parts;
  for (const auto& child : filter.Cast<duck::BoundConjunctionExpression>().children) {
    ExpressionPtr part = Weaken(*child, replace);
    if (!part && any) return nullptr;
    if (part) parts.push_back(std::move(part));
  }
  if (parts.empty()) return nullptr;
  return any ? AnyOf(std::move(parts)) : AllOf(std::move(parts));
}

bool IsColumn(const Expression& part) {
  return part.GetExpressionClass() == duck::ExpressionClass::BOUND_COLUMN_REF;
}

// Whether steps 1 and 2 can resolve all of a part's columns.
bool CanResolve(const Expression& part, const Lineage& lineage) {
  bool can = true;
  ExpressionIterator::VisitExpression<BoundColumnRefExpression>(part, [&](const auto& column) {
    const auto side = lineage.sides.find(column.binding);
    can &= side != lineage.sides.end() && (!side->second.mark || IsColumn(part));
  });
  return can;
}

class SideFilter {
 public:
  // Starts to watch the sides that `filter` uses.
  SideFilter(ExpressionPtr filter, const Lineage& lineage) : filter_(filter.release()) {
    // In the order met, so that the same sides are expanded each time.
    std::vector<std::pair<duck::LogicalOperator*, duck::vector<ExpressionPtr>>> used;
    ExpressionIterator::VisitExpression<BoundColumnRefExpression>(*filter_, [&](const auto& one) {
      const Lineage::Side& side = lineage.sides.at(one.binding);
      if (side.mark) {
        auto& keys = marks_[one.binding];
        if (!keys) keys = WatchKeys(*side.join, *side.mark, lineage.plan());
        return;
      }
      const auto known = std::ranges::find(used, side.join, [](auto& at) { return at.first; });
      auto& entry = known == used.end() ? used.emplace_back() : *known;
      entry.first = side.join;
      entry.second.push_back(one.Copy());
    });
    for (auto& [join, columns] : used) WatchRows(*join, std::move(columns), lineage.plan());
  }

  ExpressionPtr operator()(duck::ClientContext& /*context*/, const ScanShape& /*shape*/) const {
    ExpressionPtr filter = filter_->Copy();
    size_t copies_left = marks_.empty() ? kCopiesMax : kCopiesWithMarksMax;
    for (const auto& side : sides_) filter = side->Expand(std::move(filter), copies_left);
    return Weaken(*filter, [&](const Expression& part) -> ExpressionPtr {
      if (!HasColumns(part)) return part.Copy();
      if (!IsColumn(part)) return nullptr;
      const auto mark = marks_.find(part.Cast<BoundColumnRefExpression>().binding);
      return mark == marks_.end() ? nullptr : mark->second->ToCondition();
    });
  }

 private:
  void WatchRows(duck::LogicalOperator& join, duck::vector<ExpressionPtr> columns, ScanPlan& plan) {
    std::vector<ColumnBinding> bindings;
    for (const auto& one : columns)
      bindings.push_back(one->Cast<BoundColumnRefExpression>().binding);
    auto rows = std::make_shared<SideRows>(std::move(bindings));
    Watch(join.children[1], std::move(columns), rows);
    plan.watchers.push_back(rows);
    sides_.push_back(std::move(rows));
  }

  Condition filter_;
  std::vector<std::shared_ptr<const SideRows>> sides_;
  duck::column_binding_map_t<std::shared_ptr<const JoinKeys>> marks_;
};

}  // namespace

void AddSideFilter(const Expression& filter, const Lineage& lineage) {
  ExpressionPtr usable = Weaken(filter, [&](const Expression& part) -> ExpressionPtr {
    const ExpressionPtr translated = lineage.TranslateWithSides(part);
    if (!translated) return nullptr;
    // A projection may have computed an AND or an OR.
    return Weaken(*translated, [&](const Expression& inner) {
      return CanResolve(inner, lineage) ? inner.Copy() : nullptr;
    });
  });
  if (!usable) return;
  if (HasColumns(*usable)) {
    lineage.plan().late_conditions.emplace_back(SideFilter(std::move(usable), lineage));
  } else {
    lineage.plan().conditions.emplace_back(usable.release());
  }
}

}  // namespace lacuna::query
