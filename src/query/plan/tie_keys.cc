#include "query/plan/tie_keys.h"

#include <algorithm>
#include <map>
#include <utility>

#include "duckdb/main/client_context_state.hpp"
#include "duckdb/planner/expression/bound_columnref_expression.hpp"
#include "duckdb/planner/operator/list.hpp"
#include "query/plan/row_order.h"
#include "query/scan/table_scan.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::BoundOrderByNode;
using duck::ColumnBinding;
using duck::idx_t;
using duck::JoinType;
using duck::LogicalOperator;
using Bindings = duck::vector<ColumnBinding>;
using Type = duck::LogicalOperatorType;

// Or a chain of CTEs that are each read twice would double its keys at each.
constexpr size_t kKeysOfCteMax = 4;

struct Root : duck::ClientContextState {
  static Root& Of(duck::ClientContext& context) {
    return *context.registered_state->GetOrCreate<Root>("lacuna root of plan");
  }

  duck::unique_ptr<LogicalOperator>* plan = nullptr;
};

void ListOperators(duck::unique_ptr<LogicalOperator>& place, Type type,
                   std::vector<duck::unique_ptr<LogicalOperator>*>& found) {
  if (place->type == type) found.push_back(&place);
  for (auto& child : place->children) ListOperators(child, type, found);
}

bool HasGroups(const LogicalOperator& op) {
  return op.type == Type::LOGICAL_AGGREGATE_AND_GROUP_BY ||
         (!op.children.empty() && HasGroups(*op.children[0]));
}

ColumnBinding& BindingOf(BoundOrderByNode& key) {
  return key.expression->Cast<duck::BoundColumnRefExpression>().binding;
}

duck::vector<idx_t> PlacesOf(const Bindings& wanted, LogicalOperator& op) {
  const Bindings all = op.GetColumnBindings();
  duck::vector<idx_t> places;
  for (const ColumnBinding& one : wanted)
    places.push_back(std::ranges::find(all, one) - all.begin());
  return places;
}

// The binder numbers tables as the query names them, which the optimizer does not change.
idx_t FirstTable(const LogicalOperator& op) {
  idx_t first = duck::DConstants::INVALID_INDEX;
  if (op.children.empty() && !op.GetTableIndex().empty()) return op.GetTableIndex()[0];
  for (const auto& child : op.children) first = std::min(first, FirstTable(*child));
  return first;
}

class Finder {
 public:
  explicit Finder(duck::Binder& binder) : binder_(binder) {}

  TieKeys Of(LogicalOperator& op) {
    if (PlanOf(op) != nullptr) return OfTable(op.Cast<duck::LogicalGet>());
    if (PassesRowsOn(op)) return OfInput(op.children[0]);
    switch (op.type) {
      case Type::LOGICAL_DUMMY_SCAN:
      case Type::LOGICAL_EMPTY_RESULT:
        return {};
      case Type::LOGICAL_WINDOW:
      case Type::LOGICAL_LIMIT:
      case Type::LOGICAL_SAMPLE:
      case Type::LOGICAL_MATERIALIZED_CTE:
        return OfInput(op.children.back());
      case Type::LOGICAL_UNNEST:
        return {OfInput(op.children[0]).keys, false};
      case Type::LOGICAL_FILTER:
        return Through(op.children[0], op.Cast<duck::LogicalFilter>().projection_map);
      case Type::LOGICAL_PROJECTION:
        return OfProjection(op.Cast<duck::LogicalProjection>());
      case Type::LOGICAL_ORDER_BY:
        return OfSorted(op, op.Cast<duck::LogicalOrder>().orders);
      case Type::LOGICAL_TOP_N:
        return OfSorted(op, op.Cast<duck::LogicalTopN>().orders);
      case Type::LOGICAL_AGGREGATE_AND_GROUP_BY:
        return OfGroups(op.Cast<duck::LogicalAggregate>());
      case Type::LOGICAL_UNION:
        return OfUnion(op.Cast<duck::LogicalSetOperation>());
      case Type::LOGICAL_CTE_REF:
        return OfReference(op.Cast<duck::LogicalCTERef>());
      case Type::LOGICAL_CROSS_PRODUCT:
        return OfPairs(op, OfInput(op.children[0]), OfInput(op.children[1]));
      case Type::LOGICAL_ANY_JOIN:
      case Type::LOGICAL_ASOF_JOIN:
      case Type::LOGICAL_COMPARISON_JOIN:
      case Type::LOGICAL_DELIM_JOIN:
        return OfJoin(op.Cast<duck::LogicalJoin>());
      default:
        return {.complete = false};
    }
  }

  TieKeys OfInput(duck::unique_ptr<LogicalOperator>& place) {
    const bool is_stored = place->type == Type::LOGICAL_EXPRESSION_GET ||
                           place->type == Type::LOGICAL_CHUNK_GET ||
                           (place->type == Type::LOGICAL_GET && place->children.empty());
    if (!is_stored || PlanOf(*place) != nullptr) return Of(*place);
    TieKeys ties;
    ties.keys.push_back(Ascending(OrderOfRows(binder_, *place, place)));
    return ties;
  }

 private:
  static TieKeys OfTable(duck::LogicalGet& scan) {
    TieKeys ties;
    ties.keys.push_back(Ascending(RowNumbersOf(scan)));
    const idx_t slot = BindingOf(ties.keys[0]).column_index;
    if (!scan.projection_ids.empty() && std::ranges::count(scan.projection_ids, slot) == 0)
      scan.projection_ids.push_back(slot);
    return ties;
  }

  // `map` lists the columns of `input` that its parent passes on, or is empty for all.
  static void Remap(LogicalOperator& input, const Bindings& before, TieKeys& ties,
                    duck::vector<idx_t>& map) {
    if (map.empty()) return;
    Bindings kept;
    for (const idx_t place : map) kept.push_back(before[place]);
    for (BoundOrderByNode& key : ties.keys) {
      if (std::ranges::count(kept, BindingOf(key)) == 0) kept.push_back(BindingOf(key));
    }
    map = PlacesOf(kept, input);
  }

  TieKeys Through(duck::unique_ptr<LogicalOperator>& input, duck::vector<idx_t>& map) {
    const Bindings before = input->GetColumnBindings();
    TieKeys ties = OfInput(input);
    Remap(*input, before, ties, map);
    return ties;
  }

  TieKeys OfProjection(duck::LogicalProjection& op) {
    TieKeys ties = OfInput(op.children[0]);
    for (BoundOrderByNode& key : ties.keys) {
      const auto is_key = [&](const ExpressionPtr& one) { return one->Equals(*key.expression); };
      const idx_t place = std::ranges::find_if(op.expressions, is_key) - op.expressions.begin();
      if (place == op.expressions.size()) op.expressions.push_back(key.expression->Copy());
      BindingOf(key) = {op.table_index, place};
    }
    return ties;
  }

  TieKeys OfSorted(LogicalOperator& op, const duck::vector<BoundOrderByNode>& orders) {
    TieKeys ties;
    for (const BoundOrderByNode& key : orders) {
      if (key.expression->GetExpressionClass() != duck::ExpressionClass::BOUND_COLUMN_REF)
        return {.complete = false};
      ties.keys.push_back(key.Copy());
    }
    const Bindings before = op.children[0]->GetColumnBindings();
    Append(ties, OfInput(op.children[0]));
    if (op.type == Type::LOGICAL_ORDER_BY)
      Remap(*op.children[0], before, ties, op.Cast<duck::LogicalOrder>().projection_map);
    return ties;
  }

  static TieKeys OfGroups(duck::LogicalAggregate& op) {
    duck::vector<ExpressionPtr> columns = ColumnsOf(op);
    // With ROLLUP and the like, two groups may have the same keys.
    if (op.grouping_sets.size() <= 1) columns.resize(op.groups.size());
    TieKeys ties;
    for (ExpressionPtr& column : columns) ties.keys.push_back(Ascending(std::move(column)));
    return ties;
  }

  // The part's number, and then each part's keys, which are null in the others.
  TieKeys OfUnion(duck::LogicalSetOperation& op) {
    if (!op.setop_all) return {.complete = false};
    std::vector<duck::vector<ExpressionPtr>> columns;
    for (auto& part : op.children) {
      columns.push_back(ColumnsOf(*part));
      columns.back().push_back(Constant(duck::Value::INTEGER(static_cast<int>(columns.size()))));
    }
    TieKeys ties;
    const auto add = [&](BoundOrderByNode key) {
      key.expression = duck::make_uniq<duck::BoundColumnRefExpression>(
          key.expression->return_type, ColumnBinding(op.table_index, op.column_count++));
      ties.keys.push_back(std::move(key));
    };
    add(Ascending(columns[0].back()->Copy()));
    for (size_t part = 0; part < columns.size(); ++part) {
      TieKeys own = OfInput(op.children[part]);
      ties.complete &= own.complete;
      for (BoundOrderByNode& key : own.keys) {
        for (size_t i = 0; i < columns.size(); ++i) {
          columns[i].push_back(i == part ? key.expression->Copy()
                                         : Constant(duck::Value(key.expression->return_type)));
        }
        add(std::move(key));
      }
    }
    for (size_t part = 0; part < columns.size(); ++part) {
      auto wider = duck::make_uniq<duck::LogicalProjection>(binder_.GenerateTableIndex(),
                                                            std::move(columns[part]));
      wider->AddChild(std::move(op.children[part]));
      op.children[part] = std::move(wider);
    }
    return ties;
  }

  TieKeys OfReference(duck::LogicalCTERef& reference) {
    // One that stands in for a join's left side has that side's columns.
    if (reference.bound_columns.empty()) return {.complete = false};
    if (!ctes_.contains(reference.cte_index)) ctes_[reference.cte_index] = WidenCte(reference);
    const TieKeys& shared = ctes_[reference.cte_index];
    TieKeys ties = {.complete = shared.complete};
    for (const BoundOrderByNode& key : shared.keys) {
      ties.keys.push_back(key.Copy());
      BindingOf(ties.keys.back()).table_index = reference.table_index;
    }
    return ties;
  }

  // Gives the CTE its keys as further columns, which only `reference` shows. Those of groups would
  // be too dear to carry.
  TieKeys WidenCte(const duck::LogicalCTERef& reference) {
    duck::unique_ptr<LogicalOperator>& root = *Root::Of(binder_.context).plan;
    std::vector<duck::unique_ptr<LogicalOperator>*> found;
    // A caller may have taken this part out of the plan, and other references with it.
    ListOperators(root, Type::LOGICAL_CTE_REF, found);
    if (std::ranges::none_of(found, [&](const auto* one) { return one->get() == &reference; }))
      return {.complete = false};
    found.clear();
    ListOperators(root, Type::LOGICAL_MATERIALIZED_CTE, found);
    std::erase_if(
        found, [&](const auto* one) { return (*one)->GetTableIndex()[0] != reference.cte_index; });
    if (found.empty() || HasGroups(*(*found[0])->children[0])) return {.complete = false};
    auto& cte = (*found[0])->Cast<duck::LogicalMaterializedCTE>();
    duck::vector<ExpressionPtr> columns = ColumnsOf(*cte.children[0]);
    TieKeys ties = OfInput(cte.children[0]);
    if (ties.keys.size() > kKeysOfCteMax || columns.size() != reference.chunk_types.size())
      ties = {.complete = false};
    for (BoundOrderByNode& key : ties.keys) {
      columns.push_back(key.expression->Copy());
      BindingOf(key).column_index = columns.size() - 1;
    }
    cte.column_count += ties.keys.size();
    auto wider =
        duck::make_uniq<duck::LogicalProjection>(binder_.GenerateTableIndex(), std::move(columns));
    wider->AddChild(std::move(cte.children[0]));
    cte.children[0] = std::move(wider);
    found.clear();
    ListOperators(root, Type::LOGICAL_CTE_REF, found);
    for (auto* place : found) {
      auto& use = (*place)->Cast<duck::LogicalCTERef>();
      if (use.cte_index != reference.cte_index) continue;
      const auto widen = [&] {
        for (const BoundOrderByNode& key : ties.keys) {
          use.chunk_types.push_back(key.expression->return_type);
          use.bound_columns.emplace_back("order");
        }
      };
      &use == &reference ? widen() : KeepingColumns(*place, widen);
    }
    return ties;
  }

  static void Append(TieKeys& ties, TieKeys more) {
    ties.complete &= more.complete;
    for (BoundOrderByNode& key : more.keys) {
      const auto is_same = [&](const auto& one) { return one.expression->Equals(*key.expression); };
      if (std::ranges::none_of(ties.keys, is_same)) ties.keys.push_back(std::move(key));
    }
  }

  static TieKeys OfPairs(const LogicalOperator& op, TieKeys left, TieKeys right) {
    if (FirstTable(*op.children[1]) < FirstTable(*op.children[0])) std::swap(left, right);
    Append(left, std::move(right));
    return left;
  }

  TieKeys OfJoin(duck::LogicalJoin& join) {
    const auto left = [&] { return Through(join.children[0], join.left_projection_map); };
    const auto right = [&] { return Through(join.children[1], join.right_projection_map); };
    switch (join.join_type) {
      case JoinType::SEMI:
      case JoinType::ANTI:
      case JoinType::MARK:
      case JoinType::SINGLE:
        return left();
      case JoinType::RIGHT_SEMI:
      case JoinType::RIGHT_ANTI:
        return right();
      case JoinType::INNER:
      case JoinType::LEFT:
        return join.type == Type::LOGICAL_ASOF_JOIN ? left() : OfPairs(join, left(), right());
      default:
        return OfPairs(join, left(), right());
    }
  }

  duck::Binder& binder_;
  std::map<idx_t, TieKeys> ctes_;
};

}  // namespace

void NoteRootForTies(duck::ClientContext& context, duck::unique_ptr<LogicalOperator>& root) {
  Root::Of(context).plan = &root;
}

TieKeys TieKeysOf(duck::Binder& binder, duck::unique_ptr<LogicalOperator>& place) {
  return Finder(binder).OfInput(place);
}

void KeepingColumns(duck::unique_ptr<LogicalOperator>& place, const std::function<void()>& change) {
  const Bindings before = place->GetColumnBindings();
  change();
  if (place->GetColumnBindings() == before) return;
  if (place->type == Type::LOGICAL_ORDER_BY) {
    place->Cast<duck::LogicalOrder>().projection_map = PlacesOf(before, *place->children[0]);
    return;
  }
  auto hider = duck::make_uniq<duck::LogicalFilter>();
  hider->projection_map = PlacesOf(before, *place);
  hider->AddChild(std::move(place));
  place = std::move(hider);
}

}  // namespace lacuna::query
