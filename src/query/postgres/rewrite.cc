#include "query/postgres/rewrite.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "base/text.h"
#include "duckdb/parser/expression/list.hpp"
#include "duckdb/parser/parser.hpp"
#include "duckdb/parser/query_node/select_node.hpp"
#include "duckdb/parser/tableref/table_function_ref.hpp"
#include "query/postgres/draws.h"
#include "query/postgres/estimated_results.h"
#include "query/postgres/estimates.h"
#include "query/postgres/formulas.h"
#include "query/postgres/numeric.h"
#include "query/postgres/percentiles.h"
#include "query/postgres/rules.h"
#include "query/postgres/series.h"
#include "query/postgres/syntax.h"
#include "query/types/exact_numbers.h"

namespace lacuna::query::postgres {
namespace {

using duck::ExpressionClass;
using duck::ExpressionType;
using duck::LogicalType;
using duck::LogicalTypeId;
using duck::Value;
using ParsedList = duck::vector<Parsed>;

Parsed Not(Parsed condition) {
  return duck::make_uniq<duck::OperatorExpression>(ExpressionType::OPERATOR_NOT,
                                                   std::move(condition));
}

Parsed Joined(ExpressionType conjunction, ParsedList parts) {
  if (parts.size() == 1) return std::move(parts[0]);
  return duck::make_uniq<duck::ConjunctionExpression>(conjunction, std::move(parts));
}

// NULL is above every value.
void PlaceNulls(duck::vector<duck::OrderByNode>& keys) {
  for (duck::OrderByNode& key : keys) {
    if (key.type == duck::OrderType::DESCENDING &&
        key.null_order == duck::OrderByNullType::ORDER_DEFAULT) {
      key.null_order = duck::OrderByNullType::NULLS_FIRST;
    }
  }
}

Parsed CastByRule(const LogicalType& type, Parsed value) {
  Parsed example = duck::make_uniq<duck::CastExpression>(type, Literal(Value()));
  return RuleCall("as type", ListOf(std::move(value), std::move(example)));
}

Parsed CastTo(const LogicalType& type, Parsed value);

// The gateway writes these for the types of which the parser would lose a part.
Parsed CastToSpelled(const LogicalType& type, Parsed value) {
  const std::string& name = duck::UserType::GetTypeName(type);
  if (name == "pg_numeric") return RuleCall("as numeric", ListOf(std::move(value)));
  if (name == "pg_oid") return RuleCall("as oid", ListOf(std::move(value)));
  if (name == "pg_char") return RuleCall("as byte", ListOf(std::move(value)));
  if (name == "pg_bytea") return CastTo(LogicalType::BLOB, std::move(value));
  if (name == "pg_bpchar") {
    return Fill(R"(CASE WHEN suffix(a, ' ') THEN error('a BPCHAR would ignore the blanks at its '
        || 'end; use TEXT and rtrim') ELSE a END)",
                ListOf(CastTo(LogicalType::VARCHAR, std::move(value))));
  }
  if (name != "pg_varchar") return CastByRule(type, std::move(value));
  return duck::make_uniq<duck::FunctionExpression>(
      "left", ListOf(CastTo(LogicalType::VARCHAR, std::move(value)),
                     Literal(duck::UserType::GetTypeModifiers(type).at(0))));
}

Parsed CastTo(const LogicalType& type, Parsed value) {
  if (type.id() == LogicalTypeId::USER) return CastToSpelled(type, std::move(value));
  LogicalType target = type;
  if (type.id() == LogicalTypeId::LIST) {
    const LogicalType& item_type = duck::ListType::GetChildType(type);
    if (value->GetExpressionType() == ExpressionType::ARRAY_CONSTRUCTOR &&
        !value->Cast<duck::OperatorExpression>().children.empty()) {
      for (Parsed& item : value->Cast<duck::OperatorExpression>().children)
        item = CastTo(item_type, std::move(item));
      return value;
    }
    if (item_type == BareNumeric()) return RuleCall("as numerics", ListOf(std::move(value)));
    if (item_type == LogicalType::USER("pg_bytea")) target = LogicalType::LIST(LogicalType::BLOB);
  }
  return CastByRule(target, std::move(value));
}

// Rows compare field by field, so that NULL and untyped text behave as they do alone.
Parsed CompareRows(ExpressionType type, const ParsedList& left, const ParsedList& right) {
  if (left.size() != right.size()) throw duck::BinderException("the rows have unequal lengths");
  const auto field = [&](ExpressionType comparison, size_t i) -> Parsed {
    return duck::make_uniq<duck::ComparisonExpression>(comparison, left[i]->Copy(),
                                                       right[i]->Copy());
  };
  const bool below =
      type == ExpressionType::COMPARE_LESSTHAN || type == ExpressionType::COMPARE_LESSTHANOREQUALTO;
  const bool orders = below || type == ExpressionType::COMPARE_GREATERTHAN ||
                      type == ExpressionType::COMPARE_GREATERTHANOREQUALTO;
  const bool needs_all =
      type == ExpressionType::COMPARE_EQUAL || type == ExpressionType::COMPARE_NOT_DISTINCT_FROM;
  Parsed result = field(type, left.size() - 1);
  for (size_t i = left.size() - 1; i-- > 0;) {
    if (!orders) {
      result = Joined(needs_all ? ExpressionType::CONJUNCTION_AND : ExpressionType::CONJUNCTION_OR,
                      ListOf(field(type, i), std::move(result)));
      continue;
    }
    result = Fill("CASE WHEN a THEN b ELSE c END", ListOf(field(ExpressionType::COMPARE_EQUAL, i),
                                                          std::move(result), field(type, i)));
  }
  return result;
}

ParsedList* FieldsOfRow(duck::ParsedExpression& expression) {
  auto* row = AsCall(expression, "row");
  return row != nullptr && !row->children.empty() ? &row->children : nullptr;
}

// Null unless all three are rows.
Parsed RowBetween(duck::BetweenExpression& between) {
  const ParsedList* fields = FieldsOfRow(*between.input);
  const ParsedList* lower = FieldsOfRow(*between.lower);
  const ParsedList* upper = FieldsOfRow(*between.upper);
  if (fields == nullptr || lower == nullptr || upper == nullptr) return nullptr;
  return Joined(ExpressionType::CONJUNCTION_AND,
                ListOf(CompareRows(ExpressionType::COMPARE_GREATERTHANOREQUALTO, *fields, *lower),
                       CompareRows(ExpressionType::COMPARE_LESSTHANOREQUALTO, *fields, *upper)));
}

// IN and IS NULL. Null for any other operator.
Parsed TestRow(duck::OperatorExpression& test, const ParsedList& fields) {
  const ExpressionType type = test.GetExpressionType();
  ParsedList parts;
  if (type == ExpressionType::OPERATOR_IS_NULL || type == ExpressionType::OPERATOR_IS_NOT_NULL) {
    for (const Parsed& field : fields)
      parts.push_back(duck::make_uniq<duck::OperatorExpression>(type, field->Copy()));
    return Joined(ExpressionType::CONJUNCTION_AND, std::move(parts));
  }
  if (type != ExpressionType::COMPARE_IN && type != ExpressionType::COMPARE_NOT_IN) return nullptr;
  for (size_t i = 1; i < test.children.size(); ++i) {
    const ParsedList* other = FieldsOfRow(*test.children[i]);
    if (other == nullptr) return nullptr;
    parts.push_back(CompareRows(ExpressionType::COMPARE_EQUAL, fields, *other));
  }
  Parsed any = Joined(ExpressionType::CONJUNCTION_OR, std::move(parts));
  return type == ExpressionType::COMPARE_IN ? std::move(any) : Not(std::move(any));
}

bool IsNeverNull(duck::ParsedExpression& array) {
  if (auto* rule = AsCall(array, kRuleFunction))
    return rule->children[0]->ToString().starts_with("'as ") && IsNeverNull(*rule->children[1]);
  const Value* text = UntypedValue(array);
  return (text != nullptr && !text->IsNull()) || AsCall(array, "list_value") != nullptr ||
         array.GetExpressionType() == ExpressionType::ARRAY_CONSTRUCTOR;
}

bool IsSubscript(const duck::ParsedExpression& expression) {
  return expression.GetExpressionType() == ExpressionType::ARRAY_EXTRACT ||
         expression.GetExpressionType() == ExpressionType::ARRAY_SLICE;
}

void CheckCastOfByte(const duck::CastExpression& cast) {
  if (cast.cast_type.IsNumeric() && cast.child->GetExpressionClass() == ExpressionClass::CAST &&
      cast.child->Cast<duck::CastExpression>().cast_type == LogicalType::USER("pg_char")) {
    throw duck::NotImplementedException("the number of a \"char\" is its code; use ascii");
  }
}

class Rewriter {
 public:
  explicit Rewriter(std::string_view sql) : sql_(sql) {}

  void Run(duck::QueryNode& query) {
    const Visitor visitor{.node = Node,
                          .table = Table,
                          .before = [this](Parsed& place) { Before(*place); },
                          .after =
                              [this](Parsed& place) {
                                const duck::optional_idx location = place->GetQueryLocation();
                                Parsed other = InPlaceOf(*place);
                                if (!other) return;
                                other->SetQueryLocation(location);
                                Replace(place, std::move(other));
                              }};
    visitor.Visit(query);
    std::vector<duck::SelectNode*> selects;
    const auto note = [&](duck::QueryNode& node) {
      if (node.type == duck::QueryNodeType::SELECT_NODE)
        selects.push_back(&node.Cast<duck::SelectNode>());
    };
    Visitor{.node = note}.Visit(query);
    for (duck::SelectNode* select : selects) CastSeries(select->from_table);
  }

 private:
  static void Node(duck::QueryNode& node) {
    for (auto& modifier : node.modifiers) {
      if (modifier->type == duck::ResultModifierType::ORDER_MODIFIER)
        PlaceNulls(modifier->Cast<duck::OrderModifier>().orders);
    }
    if (node.type != duck::QueryNodeType::SELECT_NODE) return;
    RefuseRowsUnderDistinctOn(node.Cast<duck::SelectNode>());
    for (Parsed& item : node.Cast<duck::SelectNode>().select_list) {
      if (AsCall(*item, "regexp_matches") == nullptr) continue;
      throw duck::NotImplementedException(
          "regexp_matches gives rows in PostgreSQL; use ~ or regexp_extract_all");
    }
  }

  static void Table(duck::TableRef& table) {
    if (table.type != duck::TableReferenceType::TABLE_FUNCTION) return;
    auto& call = table.Cast<duck::TableFunctionRef>().function->Cast<duck::FunctionExpression>();
    if (call.function_name == "json_each")
      throw duck::NotImplementedException("json_each has other columns here; use json_keys");
    if (call.function_name == "query")
      throw duck::NotImplementedException("query() would read Lacuna's SQL; write a subquery");
    if (call.function_name == "unnest" && call.children.size() == 1)
      ApplyRule("as flat", call.children[0]);
    if (call.function_name == "generate_series") TypeBounds(call);
  }

  // Sees each expression as the parser made it.
  void Before(duck::ParsedExpression& expression) {
    if (expression.GetExpressionType() == ExpressionType::OPERATOR_NOT) {
      // Of `!~` and NOT SIMILAR TO, only the NOT says where it stands.
      auto& match = *expression.Cast<duck::OperatorExpression>().children[0];
      if (!match.GetQueryLocation().IsValid())
        match.SetQueryLocation(expression.GetQueryLocation());
    }
    if (IsSubscript(expression)) NoteInnerSubscript(expression.Cast<duck::OperatorExpression>());
    if (expression.GetExpressionClass() == ExpressionClass::CAST)
      CheckCastOfByte(expression.Cast<duck::CastExpression>());
    if (expression.GetExpressionClass() != ExpressionClass::FUNCTION) return;
    auto& call = expression.Cast<duck::FunctionExpression>();
    if (call.children.empty()) return;
    if (call.function_name == "round" || call.function_name == "unnest")
      wrapped_.emplace(call.children[0].get(), call.function_name);
  }

  void NoteInnerSubscript(const duck::OperatorExpression& outer) {
    const duck::ParsedExpression& inner = *outer.children[0];
    if (!IsSubscript(inner)) return;
    if (outer.GetExpressionType() == ExpressionType::ARRAY_SLICE ||
        inner.GetExpressionType() == ExpressionType::ARRAY_SLICE) {
      throw duck::NotImplementedException(
          "beside a slice, every subscript is a slice in PostgreSQL; use list_slice");
    }
    inner_.insert(&inner);
  }

  bool TakeWrapper(const duck::ParsedExpression& expression, const std::string& function) {
    const auto entry = wrapped_.extract(&expression);
    return entry && entry.mapped() == function;
  }

  // Null if it stays.
  Parsed InPlaceOf(duck::ParsedExpression& expression) {
    const bool in_round = wrapped_.contains(&expression) && wrapped_.at(&expression) == "round";
    const bool in_unnest = TakeWrapper(expression, "unnest");
    const bool is_inner = inner_.erase(&expression) > 0;
    switch (expression.GetExpressionClass()) {
      case ExpressionClass::CONSTANT:
        return Number(expression.Cast<duck::ConstantExpression>());
      case ExpressionClass::COLUMN_REF: {
        auto& names = expression.Cast<duck::ColumnRefExpression>().column_names;
        if (names.size() == 3 && names[0] == "public") names.erase(names.begin());
        if (WordAt(sql_, expression) == "user")
          throw duck::NotImplementedException("write \"user\" for a column, or current_user");
        return nullptr;
      }
      case ExpressionClass::CAST: {
        auto& cast = expression.Cast<duck::CastExpression>();
        if (cast.try_cast) return nullptr;
        if (in_round && cast.cast_type == BareNumeric())
          return RuleCall("as rounded", ListOf(std::move(cast.child)));
        return CastTo(cast.cast_type, std::move(cast.child));
      }
      case ExpressionClass::COMPARISON: {
        auto& comparison = expression.Cast<duck::ComparisonExpression>();
        const ParsedList* left = FieldsOfRow(*comparison.left);
        const ParsedList* right = FieldsOfRow(*comparison.right);
        if (left == nullptr || right == nullptr) return nullptr;
        return CompareRows(comparison.GetExpressionType(), *left, *right);
      }
      case ExpressionClass::COLLATE: {
        // Or else the engine would sort by an alias of that name.
        Parsed& text = expression.Cast<duck::CollateExpression>().child;
        if (text->GetExpressionClass() == ExpressionClass::COLUMN_REF)
          text = CastTo(LogicalType::VARCHAR, std::move(text));
        return nullptr;
      }
      case ExpressionClass::BETWEEN:
        return RowBetween(expression.Cast<duck::BetweenExpression>());
      case ExpressionClass::OPERATOR:
        return Operator(expression.Cast<duck::OperatorExpression>(), is_inner);
      case ExpressionClass::SUBQUERY: {
        const Parsed* array = ArrayOfAny(expression);
        if (array == nullptr || IsNeverNull(**array)) return nullptr;
        return Fill("CASE WHEN a IS NOT NULL THEN b END",
                    ListOf((*array)->Copy(), expression.Copy()));
      }
      case ExpressionClass::WINDOW: {
        auto& window = expression.Cast<duck::WindowExpression>();
        PlaceNulls(window.orders);
        PlaceNulls(window.arg_orders);
        if (window.function_name != "ntile")
          return Aggregate(window, window.function_name, window.children);
        for (Parsed& count : window.children) ApplyRule("as buckets", count);
        return RuleCall("as count", ListOf(window.Copy()));
      }
      case ExpressionClass::FUNCTION:
        return Function(expression.Cast<duck::FunctionExpression>(), in_unnest);
      default:
        return nullptr;
    }
  }

  // 1e3 is exact, and 0x1F is not a zero named x1F.
  Parsed Number(const duck::ConstantExpression& constant) const {
    const std::string word = WordAt(sql_, constant);
    const bool is_bits =
        (word == "b" || word == "x") && constant.value.type() == LogicalType::VARCHAR;
    if (is_bits || word.starts_with("0x") || word.starts_with("0o") || word.starts_with("0b"))
      throw duck::NotImplementedException("write numbers in decimal, and bytes as '\\x01ff'");
    if (constant.value.type() != LogicalType::DOUBLE || word.empty()) return nullptr;
    std::string_view rest = sql_.substr(constant.GetQueryLocation().GetIndex());
    rest.remove_prefix(std::min(rest.find_first_of("0123456789."), rest.size()));
    size_t length = rest.find_first_not_of("0123456789.eE");
    if (length < rest.size() && (rest[length - 1] == 'e' || rest[length - 1] == 'E'))
      length = rest.find_first_not_of("0123456789", length + 1);
    const std::string text =
        (constant.value.GetValue<double>() < 0 ? "-" : "") + std::string(rest.substr(0, length));
    if (exact::ExactType({&text, 1})) return CastTo(BareNumeric(), Literal(Value(text)));
    if (text.find_first_of("eE") != std::string::npos &&
        std::isnormal(constant.value.GetValue<double>())) {
      return duck::make_uniq<duck::FunctionExpression>(kLongLiteral,
                                                       ListOf(Literal(constant.value)));
    }
    throw duck::NotImplementedException("%s has over 38 digits", text);
  }

  static Parsed Operator(duck::OperatorExpression& operation, bool is_inner) {
    if (operation.GetExpressionType() == ExpressionType::GROUPING_FUNCTION)
      return RuleCall("as count", ListOf(operation.Copy()));
    if (IsSubscript(operation)) {
      Parsed& array = operation.children[0];
      if (!is_inner) ApplyRule(IsSubscript(*array) ? "as subscripted" : "as flat", array);
      for (size_t i = 1; i < std::min<size_t>(operation.children.size(), 3); ++i)
        ApplyRule("as subscript", operation.children[i]);
    }
    const ParsedList* fields =
        operation.children.empty() ? nullptr : FieldsOfRow(*operation.children[0]);
    return fields != nullptr ? TestRow(operation, *fields) : nullptr;
  }

  static Parsed Aggregate(const duck::ParsedExpression& call, std::string& name,
                          ParsedList& arguments) {
    if (name == "string_agg" && !arguments.empty()) ApplyRule("joined parts", arguments[0]);
    if (name == "string_agg" && arguments.size() == 2) ApplyRule("as joiner", arguments[1]);
    if (name == "sum" || name == "avg" || IsSpread(name)) name = "__pg_" + name;
    // Of values that don't vary, the engine's is NaN.
    if (name == "corr") return Fill("nullif(a, 'NaN'::DOUBLE)", ListOf(call.Copy()));
    if (name != "regr_slope") return nullptr;
    Parsed slope = call.Copy();
    name = "regr_sxx";  // It is the call's own.
    return Fill("CASE WHEN b <> 0 THEN a END", ListOf(std::move(slope), call.Copy()));
  }

  Parsed Function(duck::FunctionExpression& call, bool in_unnest) const {
    std::string name = call.function_name;
    const std::string word = WordAt(sql_, call);
    PlaceNulls(call.order_bys->orders);
    // With another schema it is a method, as in price.round(2), which PostgreSQL does not have.
    if (!call.schema.empty() && call.schema != DEFAULT_SCHEMA) return nullptr;
    if (Parsed other = Aggregate(call, call.function_name, call.children)) return other;
    const bool is_in = (name == "contains" || name == "list_contains") && word != name;
    if (is_in && UntypedValue(*call.children[0]) != nullptr)
      throw duck::NotImplementedException("IN needs a list in brackets; for an array, use = ANY");
    if (word == "percentile_cont" && !call.order_bys->orders.empty()) return Percentile(call);
    if (word == "percentile_disc" && !call.order_bys->orders.empty() && call.children.size() == 1)
      ApplyRule("as fractions", call.children[0]);
    if (word == "unnest" && call.children.size() == 1) ApplyRule("as flat", call.children[0]);
    // See postgres/arrows.h.
    if (name == "*>" || name == "*>>") name = "json -" + name.substr(1);
    if (word == "extract") name = word;
    if (name == "regexp_full_match" && word != name)
      name = word == "~" || word == "!" ? "regex match" : "similar to";
    if (name == "!~*") return Not(RuleCall("~*", std::move(call.children)));
    if (name == "generate_series" && !in_unnest) {
      MakeInstants(call);
      return AsWideAsBounds(Fill("unnest(a)", ListOf(call.Copy())), call);
    }
    if (call.children.empty()) return nullptr;
    if (HasRule(name)) return RuleCall(name, std::move(call.children));
    return ByFormula(call);
  }

  const std::string_view sql_;
  // The first arguments of round and unnest, until they are rewritten.
  std::map<const duck::ParsedExpression*, std::string> wrapped_;
  // Likewise, subscripts that another follows.
  std::set<const duck::ParsedExpression*> inner_;
};

}  // namespace

void Rewrite(duck::QueryNode& query, std::string_view sql) {
  MarkDraws(query);
  Rewriter(sql).Run(query);
  UnmarkLoneDraws(query);
}

}  // namespace lacuna::query::postgres
