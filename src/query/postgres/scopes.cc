#include "query/postgres/scopes.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "duckdb/parser/expression/list.hpp"
#include "duckdb/parser/parsed_expression_iterator.hpp"
#include "duckdb/parser/query_node/list.hpp"
#include "duckdb/parser/tableref/list.hpp"
#include "query/postgres/formulas.h"
#include "query/postgres/relations.h"
#include "query/postgres/tokens.h"

namespace lacuna::query::postgres {
namespace {

using duck::ExpressionClass;
using duck::ExpressionType;
using duck::JoinType;
using duck::QueryNodeType;
using duck::StringUtil;
using duck::TableReferenceType;
using Walk = duck::ParsedExpressionIterator;

// One level of the names that an expression can see.
struct Scope {
  const Scope* outer = nullptr;
  const WithItem* with = nullptr;
  duck::TableRef& from;
  const duck::SelectNode* select = nullptr;  // whose aliases the engine would try
  // What stands to the left of a subquery in FROM. The parser drops the word LATERAL.
  bool needs_lateral = false;
};

const duck::ColumnRefExpression* AsBareName(const duck::ParsedExpression& expression) {
  if (expression.GetExpressionClass() != ExpressionClass::COLUMN_REF) return nullptr;
  const auto& name = expression.Cast<duck::ColumnRefExpression>();
  return name.IsQualified() ? nullptr : &name;
}

bool HasAlias(const Scope& scope, const std::string& name) {
  return scope.select != nullptr &&
         std::ranges::any_of(scope.select->select_list, [&](const Parsed& item) {
           return StringUtil::CIEquals(item->GetAlias(), name);
         });
}

duck::TableRef* FindTable(duck::TableRef& from, const std::string& name) {
  for (duck::TableRef* table : TablesIn(from)) {
    if (StringUtil::CIEquals(NameInQuery(*table), name)) return table;
  }
  return nullptr;
}

bool HasMergingJoin(const duck::TableRef& from) {
  if (from.type != TableReferenceType::JOIN) return false;
  const auto& join = from.Cast<duck::JoinRef>();
  return Merges(join) || HasMergingJoin(*join.left) || HasMergingJoin(*join.right);
}

// A column of `table` that can't be null if the condition holds, or else nothing.
std::string ComparedColumn(const duck::ParsedExpression& condition, duck::TableRef& table) {
  const ExpressionType type = condition.GetExpressionType();
  const bool is_strict = condition.GetExpressionClass() == ExpressionClass::COMPARISON &&
                         type != ExpressionType::COMPARE_DISTINCT_FROM &&
                         type != ExpressionType::COMPARE_NOT_DISTINCT_FROM;
  std::string found;
  Walk::EnumerateChildren(condition, [&](const duck::ParsedExpression& part) {
    if (found.empty() && type == ExpressionType::CONJUNCTION_AND)
      found = ComparedColumn(part, table);
    if (!is_strict || part.GetExpressionClass() != ExpressionClass::COLUMN_REF) return;
    const auto& names = part.Cast<duck::ColumnRefExpression>().column_names;
    if (names.size() == 2 && StringUtil::CIEquals(names[0], NameInQuery(table))) found = names[1];
  });
  return found;
}

struct Presence {
  bool may_be_absent = false;
  std::string witness;  // a column that is null just where the row is absent
};

class Resolver {
 public:
  Resolver(duck::ClientContext& context, const std::string& sql)
      : relations_(context, sql), tokens_(sql) {}

  void Query(duck::QueryNode& query, const Scope* outer, const WithItem* with) {
    if (query.type == QueryNodeType::SELECT_NODE) {
      Select(query.Cast<duck::SelectNode>(), outer, with);
    } else if (query.type == QueryNodeType::SET_OPERATION_NODE) {
      Query(*query.Cast<duck::SetOperationNode>().left, outer, with);
      Query(*query.Cast<duck::SetOperationNode>().right, outer, with);
    } else if (query.type == QueryNodeType::RECURSIVE_CTE_NODE) {
      Query(*query.Cast<duck::RecursiveCTENode>().left, outer, with);
      Query(*query.Cast<duck::RecursiveCTENode>().right, outer, with);
    } else {
      // The binder reads these nodes, and not the copies in `cte_map`.
      const WithItem inner{query.Cast<duck::CTENode>(), with};
      const bool sees_itself = inner.item.query->type == QueryNodeType::RECURSIVE_CTE_NODE;
      Query(*inner.item.query, outer, sees_itself ? &inner : with);
      Query(*inner.item.child, outer, &inner);
    }
  }

 private:
  void Select(duck::SelectNode& select, const Scope* outer, const WithItem* with) {
    From(*select.from_table, outer, with);
    const Scope scope{outer, with, *select.from_table, &select};
    for (Parsed& item : select.select_list) {
      const std::string name = AsBareName(*item) != nullptr ? item->GetName() : "";
      Expression(item, scope);
      if (!name.empty() && item->GetExpressionClass() != ExpressionClass::COLUMN_REF)
        item->SetAlias(name);
    }
    for (Parsed* clause : {&select.where_clause, &select.having, &select.qualify}) {
      if (*clause) Expression(*clause, scope);
    }
    // A key that is just a name may be an alias to PostgreSQL too.
    const auto key = [&](Parsed& place) {
      if (AsBareName(*place) == nullptr || !HasAlias(scope, place->GetName()))
        Expression(place, scope);
    };
    std::ranges::for_each(select.groups.group_expressions, key);
    Walk::EnumerateQueryNodeModifiers(select, key);
    if (HasMergingJoin(*select.from_table)) SpellOutStars(select, with);
  }

  void From(duck::TableRef& from, const Scope* outer, const WithItem* with) {
    if (from.type == TableReferenceType::JOIN) {
      auto& join = from.Cast<duck::JoinRef>();
      From(*join.left, outer, with);
      const Scope left{outer, with, *join.left, nullptr,
                       join.right->type != TableReferenceType::TABLE_FUNCTION};
      From(*join.right, &left, with);
      if (join.condition) Expression(join.condition, {outer, with, join});
    } else if (from.type == TableReferenceType::SUBQUERY) {
      Query(*from.Cast<duck::SubqueryRef>().subquery->node, outer, with);
    } else if (from.type == TableReferenceType::PIVOT) {
      From(*from.Cast<duck::PivotRef>().source, outer, with);
    } else if (from.type == TableReferenceType::TABLE_FUNCTION) {
      Expression(from.Cast<duck::TableFunctionRef>().function, {outer, with, nothing_});
    } else if (from.type == TableReferenceType::EXPRESSION_LIST) {
      for (auto& row : from.Cast<duck::ExpressionListRef>().values) {
        for (Parsed& value : row) Expression(value, {outer, with, nothing_});
      }
    }
  }

  void SpellOutStars(duck::SelectNode& select, const WithItem* with) {
    duck::vector<Parsed> items;
    for (Parsed& item : select.select_list) {
      const duck::StarExpression* star = AsPlainStar(*item);
      if (star == nullptr || !star->relation_name.empty()) {
        items.push_back(std::move(item));
        continue;
      }
      for (const OfferedColumn& column : MustKnow(*select.from_table, with)) {
        items.push_back(relations_.ReferenceTo(column));
        if (column.tables.size() > 1) items.back()->SetAlias(column.name);
      }
    }
    select.select_list = std::move(items);
  }

  const OfferedColumns& MustKnow(duck::TableRef& from, const WithItem* with) {
    if (const auto& columns = relations_.ColumnsOf(from, with)) return *columns;
    throw duck::NotImplementedException(
        "the columns of a table in this query are not known beforehand; name those that you want, "
        "each with its table");
  }

  void Expression(Parsed& place, const Scope& scope) {
    const ExpressionType type = place->GetExpressionType();
    if (const duck::ColumnRefExpression* name = AsBareName(*place)) {
      if (Parsed other = InPlaceOfName(*name, scope)) Replace(place, std::move(other));
      return;
    }
    if (type == ExpressionType::OPERATOR_IS_NULL || type == ExpressionType::OPERATOR_IS_NOT_NULL) {
      // It asks about each field, whether or not the row is absent.
      Parsed& tested = place->Cast<duck::OperatorExpression>().children[0];
      const duck::ColumnRefExpression* name = AsBareName(*tested);
      if (const Row row = name != nullptr ? RowNamed(*name, scope) : Row(); row.table != nullptr) {
        tested = Fields("row", row);
        return;
      }
    }
    Walk::EnumerateChildren(*place, [&](Parsed& part) { Expression(part, scope); });
    if (place->GetExpressionClass() == ExpressionClass::SUBQUERY)
      Query(*place->Cast<duck::SubqueryExpression>().subquery->node, &scope, scope.with);
    if (place->GetExpressionClass() == ExpressionClass::FUNCTION)
      RestoreRow(place->Cast<duck::FunctionExpression>(), scope);
    if (place->GetExpressionClass() == ExpressionClass::WINDOW)
      RestoreRow(place->Cast<duck::WindowExpression>(), scope);
  }

  // The parser makes count(*) of count(t.*).
  template <typename Call>
  void RestoreRow(Call& call, const Scope& scope) {
    if (!call.children.empty()) return;
    const std::string name = tokens_.TableOfStarArgument(call.GetQueryLocation());
    if (name.empty()) return;
    const Row row = FindRow(name, call.GetQueryLocation(), scope);
    if (row.table == nullptr)
      throw duck::BinderException("Referenced table \"%s\" not found", name);
    call.children.push_back(WholeRow(row));
    if (call.function_name == "count_star") call.function_name = "count";
  }

  std::vector<const Scope*> InSight(const Scope& scope, duck::optional_idx location) {
    std::vector<const Scope*> levels;
    for (const Scope* level = &scope; level != nullptr; level = level->outer) {
      if (!level->needs_lateral || tokens_.IsInLateral(location)) levels.push_back(level);
    }
    return levels;
  }

  // Null if the engine would take it as PostgreSQL does, which tries the columns of every level
  // before any table, and never an alias.
  Parsed InPlaceOfName(const duck::ColumnRefExpression& reference, const Scope& scope) {
    const std::string& name = reference.GetColumnName();
    const std::vector<const Scope*> levels = InSight(scope, reference.GetQueryLocation());
    const auto hides = [&](const Scope* level) {
      return HasAlias(*level, name) || FindTable(level->from, name) != nullptr;
    };
    const auto first_hiding = std::ranges::find_if(levels, hides);
    if (first_hiding == levels.end()) return nullptr;
    for (auto level = levels.begin(); level != levels.end() && first_hiding + 1 != levels.end();
         ++level) {
      const auto& columns = relations_.ColumnsOf((*level)->from, (*level)->with);
      // Only Lacuna's additions leave them unknown, so its own rule holds.
      if (!columns) return nullptr;
      if (const OfferedColumn* column = FindColumn(*columns, name))
        return level <= first_hiding ? nullptr : relations_.ReferenceTo(*column);
    }
    const Row row = RowNamed(reference, scope);
    return row.table != nullptr ? WholeRow(row) : nullptr;
  }

  struct Row {
    duck::TableRef* table = nullptr;
    const Scope* scope = nullptr;
  };

  Row FindRow(const std::string& name, duck::optional_idx location, const Scope& scope) {
    for (const Scope* level : InSight(scope, location)) {
      if (duck::TableRef* table = FindTable(level->from, name)) return {table, level};
    }
    return {};
  }

  // None if the name is a column's.
  Row RowNamed(const duck::ColumnRefExpression& reference, const Scope& scope) {
    const std::string& name = reference.GetColumnName();
    const Row row = FindRow(name, reference.GetQueryLocation(), scope);
    if (row.table == nullptr) return row;
    for (const Scope* level : InSight(scope, reference.GetQueryLocation())) {
      const auto& columns = relations_.ColumnsOf(level->from, level->with);
      if (!columns || FindColumn(*columns, name) != nullptr) return {};
    }
    return row;
  }

  Parsed Fields(const std::string& function, const Row& row) {
    duck::vector<Parsed> fields;
    for (const OfferedColumn& column : MustKnow(*row.table, row.scope->with))
      fields.push_back(relations_.ReferenceTo(column));
    return duck::make_uniq<duck::FunctionExpression>(function, std::move(fields));
  }

  Parsed WholeRow(const Row& row) {
    Parsed fields = Fields("struct_pack", row);
    const Presence presence = PresenceIn(row.scope->from, row);
    if (!presence.may_be_absent) return fields;
    if (presence.witness.empty()) {
      throw duck::NotImplementedException(
          "the whole row of \"%s\" would not be null where this outer join finds no match; use one "
          "of its columns that is never null",
          NameInQuery(*row.table));
    }
    return Fill("CASE WHEN a IS NOT NULL THEN b END",
                ListOf(relations_.ReferenceTo({presence.witness, {row.table}}), std::move(fields)));
  }

  // A row gets past a join that does not preserve its side only if the condition holds.
  Presence PresenceIn(duck::TableRef& from, const Row& row) {
    if (from.type != TableReferenceType::JOIN) return {};
    auto& join = from.Cast<duck::JoinRef>();
    const std::vector<duck::TableRef*> left = TablesIn(*join.left);
    const bool is_left = std::ranges::find(left, row.table) != left.end();
    duck::TableRef& side = is_left ? *join.left : *join.right;
    Presence presence = PresenceIn(side, row);
    const bool is_full =
        join.type == JoinType::OUTER || join.ref_type == duck::JoinRefType::POSITIONAL;
    const bool is_filled = join.type == (is_left ? JoinType::RIGHT : JoinType::LEFT);
    presence.may_be_absent = presence.may_be_absent || is_full || is_filled;
    if (is_full || !presence.witness.empty() || (!is_filled && join.type != JoinType::INNER))
      return presence;
    if (join.condition) presence.witness = ComparedColumn(*join.condition, *row.table);
    if (&side == row.table && !join.using_columns.empty()) presence.witness = join.using_columns[0];
    return presence;
  }

  Relations relations_;
  Tokens tokens_;
  duck::EmptyTableRef nothing_;
};

}  // namespace

void ResolveScopes(duck::ClientContext& context, duck::QueryNode& query, const std::string& sql) {
  Resolver(context, sql).Query(query, nullptr, nullptr);
}

}  // namespace lacuna::query::postgres
