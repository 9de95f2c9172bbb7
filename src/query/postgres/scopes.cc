#include "query/postgres/scopes.h"

#include <algorithm>
#include <format>
#include <map>
#include <utility>
#include <vector>

#include "duckdb/parser/expression/list.hpp"
#include "duckdb/parser/parsed_expression_iterator.hpp"
#include "duckdb/parser/query_node/list.hpp"
#include "duckdb/parser/tableref/list.hpp"
#include "query/plan/row_counts.h"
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

// No stored table has two columns of one name.
bool MayRepeatNames(duck::TableRef& from, const WithItem* with) {
  return with != nullptr || std::ranges::any_of(TablesIn(from), [](const duck::TableRef* table) {
           return table->type == TableReferenceType::SUBQUERY;
         });
}

// The t of an argument `t.*`, or else nothing.
std::string TableOfStar(duck::ParsedExpression& argument) {
  if (const duck::StarExpression* star = AsPlainStar(argument)) return star->relation_name;
  const duck::FunctionExpression* counted = AsCall(argument, kRowOfFunction);
  if (counted == nullptr || counted->children.size() != 1) return "";
  const duck::Value* name = UntypedValue(*counted->children[0]);
  return name != nullptr ? name->ToString() : "";
}

// A star's column that is the second of its name gets an alias, which ORDER BY would prefer.
void RefuseAsKey(duck::SelectNode& select, const duck::ParsedExpression& column) {
  if (column.GetExpressionClass() != ExpressionClass::COLUMN_REF || !column.HasAlias()) return;
  Walk::EnumerateQueryNodeModifiers(select, [&](const Parsed& key) {
    if (AsBareName(*key) != nullptr && StringUtil::CIEquals(key->GetName(), column.GetAlias()))
      throw duck::BinderException("\"%s\" is ambiguous; give its column's number", key->GetName());
  });
}

// Whether a join can give rows in which `table` has no part.
bool MayBeAbsent(duck::TableRef& from, const duck::TableRef& table) {
  if (from.type != TableReferenceType::JOIN) return false;
  auto& join = from.Cast<duck::JoinRef>();
  const std::vector<duck::TableRef*> left = TablesIn(*join.left);
  const bool is_left = std::ranges::find(left, &table) != left.end();
  return join.type == JoinType::OUTER || join.ref_type == duck::JoinRefType::POSITIONAL ||
         join.type == (is_left ? JoinType::RIGHT : JoinType::LEFT) ||
         MayBeAbsent(is_left ? *join.left : *join.right, table);
}

std::vector<OuterTables> TablesOf(const Scope* scope) {
  std::vector<OuterTables> tables;
  for (; scope != nullptr; scope = scope->outer) {
    if (scope->from.type == TableReferenceType::EMPTY_FROM) continue;
    tables.push_back({&scope->from, scope->with != nullptr ? &scope->with->item : nullptr});
  }
  return tables;
}

// Whether the engine could have made it up for the second column of a name.
bool EndsInNumber(std::string_view name) {
  const size_t mark = name.find_last_not_of("0123456789");
  return mark != name.npos && mark + 1 < name.size() && name[mark] == '_';
}

class Resolver {
 public:
  Resolver(duck::ClientContext& context, const std::string& sql)
      : relations_(context, sql), tokens_(sql) {}

  void Query(duck::QueryNode& query, const Scope* outer, const WithItem* with) {
    if (query.type == QueryNodeType::SELECT_NODE) {
      Select(query.Cast<duck::SelectNode>(), outer, with);
    } else if (query.type == QueryNodeType::SET_OPERATION_NODE) {
      auto& both = query.Cast<duck::SetOperationNode>();
      for (duck::QueryNode* side : {both.left.get(), both.right.get()}) {
        Query(*side, outer, with);
        if (both.setop_type == duck::SetOperationType::UNION_BY_NAME) NameTwinsApart(*side);
      }
    } else if (query.type == QueryNodeType::RECURSIVE_CTE_NODE) {
      Query(*query.Cast<duck::RecursiveCTENode>().left, outer, with);
      Query(*query.Cast<duck::RecursiveCTENode>().right, outer, with);
    } else {
      // The binder reads these nodes, and not the copies in `cte_map`.
      const WithItem inner{query.Cast<duck::CTENode>(), with};
      RefuseLaterItems(inner.item);
      const bool sees_itself = inner.item.query->type == QueryNodeType::RECURSIVE_CTE_NODE;
      Query(*inner.item.query, outer, sees_itself ? &inner : with);
      Query(*inner.item.child, outer, &inner);
    }
  }

 private:
  // Under WITH RECURSIVE an item sees those after it, but the engine would look for a table.
  void RefuseLaterItems(duck::CTENode& item) {
    const auto check = [&](const duck::TableRef& table) {
      if (table.type != TableReferenceType::BASE_TABLE) return;
      const auto& named = table.Cast<duck::BaseTableRef>();
      for (const duck::QueryNode* later = item.child.get(); later->type == QueryNodeType::CTE_NODE;
           later = later->Cast<duck::CTENode>().child.get()) {
        if (!named.schema_name.empty() ||
            !StringUtil::CIEquals(later->Cast<duck::CTENode>().ctename, named.table_name) ||
            !tokens_.HasKeyword("recursive")) {
          continue;
        }
        throw duck::NotImplementedException(
            "a CTE can't read a later one; put \"%s\" before \"%s\"", named.table_name,
            item.ctename);
      }
    };
    if (item.child->type == QueryNodeType::CTE_NODE) Visitor{.table = check}.Visit(*item.query);
  }

  // UNION BY NAME is Lacuna's own, and needs the names that a star has there.
  void NameTwinsApart(duck::QueryNode& query) {
    if (query.type == QueryNodeType::SET_OPERATION_NODE)
      NameTwinsApart(*query.Cast<duck::SetOperationNode>().left);
    if (query.type == QueryNodeType::CTE_NODE) NameTwinsApart(*query.Cast<duck::CTENode>().child);
    if (query.type != QueryNodeType::SELECT_NODE) return;
    for (const Parsed& item : query.Cast<duck::SelectNode>().select_list) {
      if (const auto twin = twins_.find(item.get()); twin != twins_.end())
        item->SetAlias(twin->second);
    }
  }

  void Select(duck::SelectNode& select, const Scope* outer, const WithItem* with) {
    From(*select.from_table, outer, with);
    const Scope scope{outer, with, *select.from_table, &select};
    for (Parsed& item : select.select_list) {
      const std::string name = AsBareName(*item) != nullptr ? item->GetName() : "";
      const bool had_star = HasStar(*item);
      Expression(item, scope);
      if (!name.empty() && item->GetName() != name) item->SetAlias(name);
      if (had_star && !HasStar(*item) && !item->HasAlias()) item->SetAlias("?column?");
    }
    for (Parsed* clause : {&select.where_clause, &select.having, &select.qualify}) {
      if (*clause) Expression(*clause, scope);
    }
    if (select.having) PassOverAliases(select.having, scope);
    // A key that is just a name may be an alias to PostgreSQL too.
    const auto key = [&](Parsed& place) {
      if (AsBareName(*place) == nullptr || !HasAlias(scope, place->GetName()))
        Expression(place, scope);
    };
    for (Parsed& place : select.groups.group_expressions) {
      // Here a column comes before an alias.
      const bool is_merged =
          AsBareName(*place) != nullptr && WidenedByJoin(place->GetName(), {&scope}) != nullptr;
      is_merged ? Expression(place, scope) : key(place);
    }
    Walk::EnumerateQueryNodeModifiers(select, key);
    const bool has_marks =
        std::ranges::any_of(TablesIn(*select.from_table),
                            [&](duck::TableRef* table) { return marks_.contains(table); });
    SpellOutStars(select, scope, has_marks);
    if (has_marks) AddMarks(select.from_table);
  }

  // In HAVING the engine would try an alias before the column of its name.
  void PassOverAliases(Parsed& place, const Scope& scope) {
    if (AsBareName(*place) != nullptr && HasAlias(scope, place->GetName())) {
      const auto& columns = relations_.ColumnsOf(scope.from, scope.with);
      if (const OfferedColumn* column = columns ? FindColumn(*columns, place->GetName()) : nullptr)
        Replace(place, relations_.ReferenceTo(*column));
    } else if (place->GetExpressionClass() != ExpressionClass::LAMBDA) {
      Walk::EnumerateChildren(*place, [&](Parsed& part) { PassOverAliases(part, scope); });
    }
  }

  void From(duck::TableRef& from, const Scope* outer, const WithItem* with) {
    relations_.NoteAround(from, TablesOf(outer));
    if (from.type == TableReferenceType::JOIN) {
      auto& join = from.Cast<duck::JoinRef>();
      From(*join.left, outer, with);
      const Scope left{outer, with, *join.left, nullptr,
                       join.right->type != TableReferenceType::TABLE_FUNCTION};
      From(*join.right, &left, with);
      if (Merges(join)) CheckTwins(join, with);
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

  // Empty if the engine would give the star the same columns and names.
  duck::vector<Parsed> SpelledOut(const duck::ParsedExpression& item, const Scope& scope,
                                  bool has_marks) {
    const duck::StarExpression* star = AsPlainStar(item);
    if (star == nullptr && has_marks && HasStar(item))
      throw duck::NotImplementedException("beside an outer join's whole row, write a plain *");
    if (star == nullptr) return {};
    duck::TableRef* source =
        star->relation_name.empty() ? &scope.from : FindTable(scope.from, star->relation_name);
    duck::vector<Parsed> items;
    if (source != nullptr &&
        (has_marks || HasMergingJoin(*source) || RepeatsNames(*source, scope.with))) {
      AddColumns(*source, scope.with, items);
    }
    return items;
  }

  bool RepeatsNames(duck::TableRef& from, const WithItem* with) {
    if (!MayRepeatNames(from, with)) return false;
    const auto& columns = relations_.ColumnsOf(from, with);
    const auto is_renamed = [](const OfferedColumn& column) { return column.name != column.label; };
    return columns && std::ranges::any_of(*columns, is_renamed);
  }

  // Looking up a table's columns tells its twins apart, but the engine would join on a new name.
  void CheckTwins(duck::JoinRef& join, const WithItem* with) {
    if (join.ref_type != duck::JoinRefType::NATURAL &&
        std::ranges::none_of(join.using_columns, EndsInNumber)) {
      return;
    }
    if (!RepeatsNames(*join.left, with) && !RepeatsNames(*join.right, with)) return;
    const OfferedColumns& right = MustKnow(*join.right, with);
    for (const OfferedColumn& one : MustKnow(*join.left, with)) {
      const OfferedColumn* other = FindColumn(right, one.name);
      if (other == nullptr || (one.name == one.label && other->name == other->label)) continue;
      throw duck::NotImplementedException(
          "a side of this join has two columns named \"%s\"; rename one, or write ON",
          one.name == one.label ? other->label : one.label);
    }
  }

  // A table that reads the query around it may have unknown columns, and then keeps a star.
  void AddColumns(duck::TableRef& from, const WithItem* with, duck::vector<Parsed>& items) {
    const bool is_known = relations_.ColumnsOf(from, with).has_value();
    auto* join = from.type == TableReferenceType::JOIN ? &from.Cast<duck::JoinRef>() : nullptr;
    if (!is_known && join == nullptr && !marks_.contains(&from)) {
      items.push_back(duck::make_uniq<duck::StarExpression>(relations_.NameFor(from)));
    } else if (!is_known && join != nullptr && KeepsAllColumns(*join)) {
      AddColumns(*join->left, with, items);
      AddColumns(*join->right, with, items);
    } else {
      for (const OfferedColumn& column : MustKnow(from, with)) {
        items.push_back(relations_.ReferenceTo(column));
        if (items.back()->GetName() != column.label) items.back()->SetAlias(column.label);
        if (column.name != column.label) twins_[items.back().get()] = column.name;
      }
    }
  }

  void SpellOutStars(duck::SelectNode& select, const Scope& scope, bool has_marks) {
    // The list stays whole meanwhile, since looking up columns copies a recursive query.
    std::vector<duck::vector<Parsed>> spelled;
    for (const Parsed& item : select.select_list)
      spelled.push_back(SpelledOut(*item, scope, has_marks));
    duck::vector<Parsed> items;
    for (size_t i = 0; i < spelled.size(); ++i) {
      for (const Parsed& column : spelled[i]) RefuseAsKey(select, *column);
      if (spelled[i].empty()) items.push_back(std::move(select.select_list[i]));
      std::ranges::move(spelled[i], std::back_inserter(items));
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
    if (type == ExpressionType::COLUMN_REF) {
      const auto& name = place->Cast<duck::ColumnRefExpression>();
      // Looking up a table's columns tells its twins apart.
      const Row row = FindRow(name.GetTableName(), name.GetQueryLocation(), scope);
      if (row.table != nullptr && EndsInNumber(name.GetColumnName()))
        RepeatsNames(*row.table, row.scope->with);
    }
    if (type == ExpressionType::OPERATOR_IS_NULL || type == ExpressionType::OPERATOR_IS_NOT_NULL) {
      // It asks about each field, whether or not the row is absent.
      Parsed& tested = place->Cast<duck::OperatorExpression>().children[0];
      if (const Row row = RowMeant(*tested, scope); row.table != nullptr) {
        tested = Fields("row", row);
        return;
      }
    }
    Walk::EnumerateChildren(*place, [&](Parsed& part) {
      // A lambda is Lacuna's own, and its parameters hide other names.
      if (part->GetExpressionClass() != ExpressionClass::LAMBDA) Expression(part, scope);
    });
    if (place->GetExpressionClass() == ExpressionClass::SUBQUERY)
      Query(*place->Cast<duck::SubqueryExpression>().subquery->node, &scope, scope.with);
    if (place->GetExpressionClass() == ExpressionClass::FUNCTION)
      PassRow(place->Cast<duck::FunctionExpression>(), scope);
    if (place->GetExpressionClass() == ExpressionClass::WINDOW)
      PassRow(place->Cast<duck::WindowExpression>(), scope);
  }

  // For f(t.*).
  template <typename Call>
  void PassRow(Call& call, const Scope& scope) {
    if (call.children.size() != 1) return;
    const std::string name = TableOfStar(*call.children[0]);
    if (name.empty()) return;
    const Row row = FindRow(name, call.GetQueryLocation(), scope);
    if (row.table == nullptr)
      throw duck::BinderException("Referenced table \"%s\" not found", name);
    if (call.function_name == "row") {
      call.children =
          std::move(Fields("row", row)->template Cast<duck::FunctionExpression>().children);
      return;
    }
    call.children[0] = WholeRow(row);
  }

  std::vector<const Scope*> InSight(const Scope& scope, duck::optional_idx location) {
    std::vector<const Scope*> levels;
    for (const Scope* level = &scope; level != nullptr; level = level->outer) {
      if (!level->needs_lateral || tokens_.IsInLateral(location)) levels.push_back(level);
    }
    return levels;
  }

  const OfferedColumn* WidenedByJoin(const std::string& name,
                                     const std::vector<const Scope*>& levels) {
    const auto merges = [](const Scope* level) { return HasMergingJoin(level->from); };
    if (std::ranges::none_of(levels, merges)) return nullptr;
    for (const Scope* level : levels) {
      const auto& columns = relations_.ColumnsOf(level->from, level->with);
      if (!columns) break;
      if (const OfferedColumn* column = FindColumn(*columns, name))
        return column->is_widened ? column : nullptr;
    }
    return nullptr;
  }

  // The column that has this name, if the engine has given it to a twin too.
  const OfferedColumn* BesideTwin(const std::string& name,
                                  const std::vector<const Scope*>& levels) {
    const auto repeats = [&](const Scope* level) { return RepeatsNames(level->from, level->with); };
    if (!EndsInNumber(name) || std::ranges::count_if(levels, repeats) == 0) return nullptr;
    const auto is_it = [&](const OfferedColumn& column) {
      return column.name == column.label && StringUtil::CIEquals(column.name, name);
    };
    for (const Scope* level : levels) {
      const auto& columns = relations_.ColumnsOf(level->from, level->with);
      if (!columns || std::ranges::count_if(*columns, is_it) > 1) break;
      if (const auto own = std::ranges::find_if(*columns, is_it); own != columns->end())
        return &*own;
    }
    return nullptr;
  }

  // Null if the engine would take it as PostgreSQL does, which tries the columns of every level
  // before any table, and never an alias.
  Parsed InPlaceOfName(const duck::ColumnRefExpression& reference, const Scope& scope) {
    const std::string& name = reference.GetColumnName();
    const std::vector<const Scope*> levels = InSight(scope, reference.GetQueryLocation());
    if (const OfferedColumn* merged = WidenedByJoin(name, levels))
      return relations_.ReferenceTo(*merged);
    if (const OfferedColumn* own = BesideTwin(name, levels)) return relations_.ReferenceTo(*own);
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

  Row RowMeant(const duck::ParsedExpression& expression, const Scope& scope) {
    if (const duck::StarExpression* star = AsPlainStar(expression))
      return star->relation_name.empty()
                 ? Row()
                 : FindRow(star->relation_name, star->GetQueryLocation(), scope);
    const duck::ColumnRefExpression* name = AsBareName(expression);
    return name != nullptr ? RowNamed(*name, scope) : Row();
  }

  Parsed Fields(const std::string& function, const Row& row) {
    duck::vector<Parsed> fields;
    for (const OfferedColumn& column : MustKnow(*row.table, row.scope->with))
      fields.push_back(relations_.ReferenceTo(column));
    return duck::make_uniq<duck::FunctionExpression>(function, std::move(fields));
  }

  Parsed WholeRow(const Row& row) {
    // The row of a function that gives plain values is that value.
    const OfferedColumns& columns = MustKnow(*row.table, row.scope->with);
    if (row.table->type == TableReferenceType::TABLE_FUNCTION && columns.size() == 1)
      return relations_.ReferenceTo(columns[0]);
    Parsed fields = Fields("struct_pack", row);
    if (!MayBeAbsent(row.scope->from, *row.table)) return fields;
    const std::string& mark =
        marks_.emplace(row.table, std::format("__present_{}", marks_.size())).first->second;
    return Fill("CASE WHEN a THEN b END",
                ListOf(relations_.ReferenceTo({mark, {row.table}}), std::move(fields)));
  }

  // Puts each table that has a mark into a subquery that adds it.
  void AddMarks(duck::unique_ptr<duck::TableRef>& from) {
    if (from->type == TableReferenceType::JOIN) {
      AddMarks(from->Cast<duck::JoinRef>().left);
      AddMarks(from->Cast<duck::JoinRef>().right);
    }
    const auto mark = marks_.find(from.get());
    if (mark == marks_.end()) return;
    Parsed present = Literal(duck::Value::BOOLEAN(true));
    present->SetAlias(mark->second);
    const std::string name = NameInQuery(*from);
    from = Selected(ListOf(Parsed(duck::make_uniq<duck::StarExpression>()), std::move(present)),
                    std::move(from), name);
  }

  // For a table, the name of a further column that is true wherever it has a row.
  std::map<const duck::TableRef*, std::string> marks_;
  // The engine's names for the items that stand for a star's second column of a name.
  std::map<const duck::ParsedExpression*, std::string> twins_;
  Relations relations_;
  Tokens tokens_;
  duck::EmptyTableRef nothing_;
};

}  // namespace

void ResolveScopes(duck::ClientContext& context, duck::QueryNode& query, const std::string& sql) {
  Resolver(context, sql).Query(query, nullptr, nullptr);
}

}  // namespace lacuna::query::postgres
