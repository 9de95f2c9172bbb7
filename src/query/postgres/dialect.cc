#include "query/postgres/dialect.h"

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <utility>

#include "duckdb/optimizer/optimizer.hpp"
#include "duckdb/optimizer/optimizer_extension.hpp"
#include "duckdb/parser/expression/list.hpp"
#include "duckdb/parser/parsed_data/create_type_info.hpp"
#include "duckdb/parser/parser.hpp"
#include "duckdb/parser/statement/create_statement.hpp"
#include "duckdb/parser/statement/explain_statement.hpp"
#include "duckdb/parser/tableref/table_function_ref.hpp"
#include "duckdb/planner/planner.hpp"
#include "query/postgres/arithmetic.h"
#include "query/postgres/casts.h"
#include "query/postgres/checks.h"
#include "query/postgres/estimated_results.h"
#include "query/postgres/estimates.h"
#include "query/postgres/fences.h"
#include "query/postgres/frames.h"
#include "query/postgres/input.h"
#include "query/postgres/json_fields.h"
#include "query/postgres/names.h"
#include "query/postgres/numeric.h"
#include "query/postgres/plan.h"
#include "query/postgres/rewrite.h"
#include "query/postgres/rules.h"
#include "query/postgres/scopes.h"
#include "query/postgres/span_days.h"
#include "query/postgres/spans.h"
#include "query/postgres/spellings.h"
#include "query/postgres/syntax.h"
#include "query/query_state.h"
#include "query/types/exact_numbers.h"
#include "query/types/time/literals.h"

namespace lacuna::query::postgres {
namespace {

using duck::ExpressionClass;
using duck::idx_t;
using duck::LogicalType;
using duck::LogicalTypeId;
using duck::StatementType;
using duck::Value;
using TypesByPlace = std::map<idx_t, LogicalType>;

// Null for a step that has none.
duck::QueryNode* QueryOf(duck::SQLStatement& statement) {
  if (statement.type == StatementType::EXPLAIN_STATEMENT)
    return QueryOf(*statement.Cast<duck::ExplainStatement>().stmt);
  if (statement.type == StatementType::SELECT_STATEMENT)
    return statement.Cast<duck::SelectStatement>().node.get();
  const auto& values =
      statement.Cast<duck::CreateStatement>().info->Cast<duck::CreateTypeInfo>().query;
  return values ? QueryOf(*values) : nullptr;
}

std::optional<idx_t> PlaceOfUntyped(duck::ParsedExpression& expression) {
  if (UntypedValue(expression) == nullptr || !expression.GetQueryLocation().IsValid()) return {};
  return expression.GetQueryLocation().GetIndex();
}

void WrapInCast(Parsed& place, const LogicalType& type) {
  Parsed bare = place->Copy();
  bare->ClearAlias();
  Replace(place, duck::make_uniq<duck::CastExpression>(type, std::move(bare)));
}

// Invalid if only the binder could tell.
LogicalType WrittenType(const Parsed& expression) {
  if (expression->GetExpressionClass() == ExpressionClass::CAST)
    return expression->Cast<duck::CastExpression>().cast_type;
  if (expression->GetExpressionClass() != ExpressionClass::CONSTANT) return {};
  return expression->Cast<duck::ConstantExpression>().value.type();
}

bool IsWholeNumber(const Parsed& expression) { return WrittenType(expression).IsIntegral(); }

// Of a series. A bound whose partner has no written type is left to series.h.
void CastTimes(duck::vector<Parsed>& arguments) {
  if (UntypedValue(*arguments[2]) != nullptr) WrapInCast(arguments[2], LogicalType::INTERVAL);
  for (size_t i = 0; i < 2; ++i) {
    if (UntypedValue(*arguments[i]) == nullptr) continue;
    const LogicalType other = WrittenType(arguments[1 - i]);
    if (other == LogicalType::TIMESTAMP || other == LogicalType::TIMESTAMP_TZ) {
      WrapInCast(arguments[i], other);
    } else if (other == LogicalType::DATE || UntypedValue(*arguments[1 - i]) != nullptr) {
      WrapInCast(arguments[i], LogicalType::TIMESTAMP_TZ);
    }
  }
}

// The binder works these out at once, so no cast of theirs shows in a plan.
void CastCounts(duck::QueryNode& query) {
  const auto cast = [](Parsed& count) {
    if (count && UntypedValue(*count) != nullptr) WrapInCast(count, LogicalType::BIGINT);
  };
  const Visitor visitor{
      .node =
          [&](duck::QueryNode& node) {
            for (auto& modifier : node.modifiers) {
              if (modifier->type != duck::ResultModifierType::LIMIT_MODIFIER) continue;
              cast(modifier->Cast<duck::LimitModifier>().limit);
              cast(modifier->Cast<duck::LimitModifier>().offset);
            }
          },
      .table =
          [&](duck::TableRef& table) {
            if (table.type != duck::TableReferenceType::TABLE_FUNCTION) return;
            auto& call =
                table.Cast<duck::TableFunctionRef>().function->Cast<duck::FunctionExpression>();
            if (call.function_name != "generate_series" && call.function_name != "range") return;
            if (call.children.size() < 3 || std::ranges::any_of(call.children, IsWholeNumber)) {
              for (Parsed& bound : call.children) cast(bound);
            } else {
              CastTimes(call.children);
            }
          }};
  visitor.Visit(query);
}

// Or else text that the engine does not take for an interval would be tried as a DURATION.
void RespellInterval(Parsed& place) {
  // PostgreSQL cuts INTERVAL '6.5' HOUR too, so the parser's trunc counts as one that was written.
  if (auto* cut = AsCall(*place, "trunc"); cut != nullptr && !cut->GetQueryLocation().IsValid())
    cut->SetQueryLocation(0);
  if (place->GetExpressionClass() != ExpressionClass::CAST) return;
  auto& cast = place->Cast<duck::CastExpression>();
  Value* text = UntypedValue(*cast.child);
  if (text != nullptr && !text->IsNull() && !cast.try_cast &&
      cast.cast_type == LogicalType::INTERVAL)
    *text = Value(Respell(text->ToString(), cast.cast_type));
}

// To describe a statement, the gateway gives each parameter some text that means nothing.
enum class Values : uint8_t { kReal, kStandIns };

class Translation {
 public:
  Translation(duck::ClientContext& context, duck::SQLStatement& statement, const std::string& sql,
              Parameters parameters, Values values)
      : context_(context), statement_(statement), sql_(sql), parameters_(std::move(parameters)) {
    if (std::string blanked; duck::Parser::StripUnicodeSpaces(sql_, blanked)) {
      throw duck::ParserException(
          "a no-break or other wide space is a letter to PostgreSQL; write a plain blank");
    }
    NameColumns(query(), sql_);
    Visitor{.after = [this](Parsed& place) { PutInParameter(place); }}.Visit(query());
    CastCounts(query());
    Visitor{.before = RespellInterval}.Visit(query());
    KeepDigitsOfLiterals(query());
    if (values == Values::kStandIns)
      Visitor{.before = [this](Parsed& place) { PutInExample(*place); }}.Visit(query());
    ResolveScopes(context_, query(), sql_);
    Visitor{.before = [this](Parsed& place) { Survey(*place); }}.Visit(query());
    TypeTimesInSums(values);
  }

  void Finish() {
    if (needs_trial_ || RepeatsParameter()) {
      const TypesByPlace types = Trial();
      KeepFirstTypes(types);
      GiveTypes(types);
    }
    Rewrite(query(), sql_);
  }

  Description Describe() {
    TypesByPlace types = Trial();
    for (const auto& [place, type] : written_types_) types[place] = type;
    Description description = std::move(result_);
    std::set<std::string> named;
    for (auto& [place, type] : types) {
      const auto name = parameter_at_.find(place);
      if (name == parameter_at_.end() || !named.insert(name->second).second) continue;
      description.names.push_back('$' + name->second);
      description.types.push_back(arrays_.contains(place) ? LogicalType::LIST(type) : type);
    }
    return description;
  }

 private:
  duck::QueryNode& query() { return *QueryOf(statement_); }

  // Each gets a place of its own, past the end of the SQL.
  void PutInParameter(Parsed& place) {
    if (place->GetExpressionClass() != ExpressionClass::PARAMETER) return;
    const std::string name = place->Cast<duck::ParameterExpression>().identifier;
    const Value& value = parameters_.at(name).GetValue();
    Replace(place, Literal(value.IsNull() ? Value(LogicalType::VARCHAR) : value));
    const idx_t location = sql_.size() + parameter_at_.size();
    place->SetQueryLocation(location);
    parameter_at_[location] = name;
  }

  static LogicalType EngineType(const LogicalType& written) {
    if (written.id() == LogicalTypeId::LIST)
      return LogicalType::LIST(EngineType(duck::ListType::GetChildType(written)));
    if (written == BareNumeric()) return FreeNumeric();
    if (written == LogicalType::USER("pg_oid")) return LogicalType::BIGINT;
    if (written == LogicalType::USER("pg_bytea")) return LogicalType::BLOB;
    return written.id() == LogicalTypeId::USER ? LogicalType::VARCHAR : written;
  }

  void Survey(duck::ParsedExpression& expression) {
    if (expression.GetExpressionClass() == ExpressionClass::CAST) {
      auto& cast = expression.Cast<duck::CastExpression>();
      if (const auto place = PlaceOfUntyped(*cast.child))
        written_types_[*place] = EngineType(cast.cast_type);
    } else if (Parsed* array = ArrayOfAny(expression); array != nullptr) {
      const auto place = PlaceOfUntyped(**array);
      if (place) arrays_.insert(*place);
      needs_trial_ = needs_trial_ || place;
    } else if (const auto place = PlaceOfUntyped(expression)) {
      const std::string text = UntypedValue(expression)->ToString();
      const bool has_number = exact::ExactType({&text, 1}) || text.starts_with('{');
      needs_trial_ = needs_trial_ || (has_number && !written_types_.contains(*place));
    }
  }

  // A value that the binder will take, where it looks at one.
  void PutInExample(duck::ParsedExpression& expression) {
    const auto put = [this](duck::ParsedExpression& argument, Value example) {
      const auto place = PlaceOfUntyped(argument);
      if (place && parameter_at_.contains(*place)) *UntypedValue(argument) = std::move(example);
    };
    if (expression.GetExpressionClass() == ExpressionClass::CAST) {
      auto& cast = expression.Cast<duck::CastExpression>();
      put(*cast.child, ExampleOf(EngineType(cast.cast_type), *cast.child));
    }
    for (const auto& [function, example] :
         {std::pair("date_trunc", "day"), std::pair("date_part", "day"),
          std::pair("timezone", "UTC")}) {
      auto* call = AsCall(expression, function);
      if (call == nullptr || call->children.empty()) continue;
      duck::ParsedExpression* first = call->children[0].get();
      while (first->GetExpressionClass() == ExpressionClass::CAST)
        first = first->Cast<duck::CastExpression>().child.get();
      put(*first, Value(example));
    }
  }

  static Value ExampleOf(const LogicalType& type, duck::ParsedExpression& given) {
    // A percentile needs a fraction.
    if (type.id() == LogicalTypeId::LIST)
      return {duck::ListType::GetChildType(type).IsNumeric() ? "{1}" : "{}"};
    if (type.id() == LogicalTypeId::TIME || type.id() == LogicalTypeId::TIME_NS) return {"00:00"};
    if (type.IsTemporal() && type.id() != LogicalTypeId::INTERVAL) return {"2000-01-01"};
    const Value* text = UntypedValue(given);
    return text != nullptr ? *text : Value();
  }

  // Alone, the $1 of `$1 + INTERVAL '1 day'` is an interval. After `ts > $1` it is a time, but no
  // trial could bind both to show that.
  void TypeTimesInSums(Values values) {
    std::map<std::string, idx_t> first_uses;
    for (const auto& [place, name] : parameter_at_) first_uses.emplace(name, place);
    const auto for_later_operands = [&](duck::SQLStatement& statement, const auto& act) {
      const auto visit = [&](Parsed& expression) {
        auto* sum = AsCall(*expression, "+");
        if (sum == nullptr) sum = AsCall(*expression, "-");
        if (sum == nullptr || sum->children.size() != 2) return;
        for (Parsed& operand : sum->children) {
          const auto place = PlaceOfUntyped(*operand);
          if (!place || !parameter_at_.contains(*place)) continue;
          const idx_t first = first_uses.at(parameter_at_.at(*place));
          if (first != *place) act(operand, *place, first);
        }
      };
      Visitor{.after = visit}.Visit(*QueryOf(statement));
    };
    auto with_times = statement_.Copy();
    bool any = false;
    for_later_operands(*with_times, [&](Parsed& operand, idx_t, idx_t) {
      *UntypedValue(*operand) = Value("2000-01-01");
      WrapInCast(operand, LogicalType::DATE);
      any = true;
    });
    if (!any) return;
    TypesByPlace types;
    try {
      types = Trial(std::move(with_times));
    } catch (const std::exception&) {
      return;  // They are no times, or the next trial fails too.
    }
    for (const auto& [place, type] : written_types_) types[place] = type;
    for_later_operands(statement_, [&](Parsed& operand, idx_t place, idx_t first) {
      const auto type = types.find(first);
      if (type == types.end() || !type->second.IsTemporal() ||
          type->second == LogicalType::INTERVAL) {
        return;
      }
      written_types_[place] = type->second;
      WrapInCast(operand, type->second);
      if (values == Values::kStandIns) PutInExample(*operand);
    });
  }

  TypesByPlace Trial() { return Trial(statement_.Copy()); }

  TypesByPlace Trial(duck::unique_ptr<duck::SQLStatement> copy) {
    SimplifyUntypedAny(*QueryOf(*copy));
    Rewrite(*QueryOf(*copy), sql_);
    TypesByPlace types;
    context_.RunFunctionInTransaction([&] {
      duck::Planner planner(context_);
      planner.parameter_data = parameters_;
      planner.CreatePlan(std::move(copy));
      if (planner.plan) types = TypesOfUntyped(*planner.plan);
      result_ = {planner.names, planner.types};
    });
    return types;
  }

  // Whether the uses of one parameter could differ in type.
  bool RepeatsParameter() const {
    std::map<std::string, LogicalType> seen;
    return std::ranges::any_of(parameter_at_, [&](const auto& use) {
      const auto written = written_types_.find(use.first);
      const LogicalType type = written == written_types_.end() ? LogicalType() : written->second;
      const auto [first, is_new] = seen.emplace(use.second, type);
      return !is_new && (first->second != type || written == written_types_.end());
    });
  }

  // A parameter has the type of its first use, which is the one that Describe tells. Its other uses
  // are made of that value, and not of its text.
  void KeepFirstTypes(TypesByPlace types) {
    for (const auto& [place, type] : written_types_) types[place] = type;
    std::map<std::string, LogicalType> first_types;
    TypesByPlace casts;
    for (const auto& [place, name] : parameter_at_) {
      const bool has_type = types.contains(place);
      if (arrays_.contains(place) || (!has_type && !first_types.contains(name))) continue;
      const LogicalType type = has_type ? types.at(place) : LogicalType(LogicalType::VARCHAR);
      const LogicalType& first = first_types.emplace(name, type).first->second;
      if (first == type || first == LogicalType::VARCHAR || first.IsNested()) continue;
      if (!IsNumeric(first) || !IsNumeric(type))
        casts[place] = IsNumeric(first) ? BareNumeric() : first;
    }
    const auto cast = [&](Parsed& expression) {
      const auto place = PlaceOfUntyped(*expression);
      if (!place || !casts.contains(*place)) return;
      written_types_[*place] = casts[*place];
      WrapInCast(expression, casts[*place]);
    };
    Visitor{.after = cast}.Visit(query());
    KeepDigitsOfLiterals(query());
  }

  // A number keeps its own digits, whatever the scale of what it meets.
  void GiveTypes(const TypesByPlace& types) {
    const auto give = [&](Parsed& expression) {
      const auto place = PlaceOfUntyped(*expression);
      if (!place || written_types_.contains(*place)) return;
      const auto found = types.find(*place);
      LogicalType type = found == types.end() ? LogicalType::VARCHAR : found->second;
      if (IsNumeric(type)) type = BareNumeric();
      if (type.id() == LogicalTypeId::LIST && IsNumeric(duck::ListType::GetChildType(type)) &&
          UntypedValue(*expression)->ToString().starts_with('{')) {
        WrapInCast(expression, LogicalType::LIST(BareNumeric()));
      } else if (arrays_.contains(*place)) {
        WrapInCast(expression, LogicalType::LIST(type));
      } else if (type == BareNumeric()) {
        WrapInCast(expression, type);
      }
    };
    Visitor{.after = give}.Visit(query());
  }

  duck::ClientContext& context_;
  duck::SQLStatement& statement_;
  const std::string& sql_;
  const Parameters parameters_;
  // A place is where a piece of untyped text stands in the SQL.
  std::map<idx_t, std::string> parameter_at_;
  TypesByPlace written_types_;
  std::set<idx_t> arrays_;  // those in ANY or ALL
  bool needs_trial_ = false;
  Description result_;  // of the trial
};

template <void (*Mend)(duck::ClientContext&, duck::LogicalOperator&)>
duck::OptimizerExtension PlanStep() {
  duck::OptimizerExtension step;
  step.pre_optimize_function = [](duck::OptimizerExtensionInput& input,
                                  duck::unique_ptr<duck::LogicalOperator>& plan) {
    if (QueryState::Of(input.context).dialect.postgres) Mend(input.context, *plan);
  };
  return step;
}

duck::OptimizerExtension FenceStep() {
  duck::OptimizerExtension step;
  step.pre_optimize_function = [](duck::OptimizerExtensionInput& input,
                                  duck::unique_ptr<duck::LogicalOperator>& plan) {
    if (QueryState::Of(input.context).dialect.postgres) RemoveFences(plan);
  };
  return step;
}

duck::OptimizerExtension FrameStep() {
  duck::OptimizerExtension step;
  step.pre_optimize_function = [](duck::OptimizerExtensionInput& input,
                                  duck::unique_ptr<duck::LogicalOperator>& plan) {
    if (QueryState::Of(input.context).dialect.postgres)
      KeepFramesMoving(input.optimizer.binder, *plan);
  };
  return step;
}

}  // namespace

void RegisterDialect(duck::DatabaseInstance& database) {
  duck::ExtensionLoader loader(database, "lacuna");
  RegisterArithmetic(loader);
  RegisterCasts(loader);
  RegisterChecksOfDays(loader);
  RegisterEstimates(loader);
  RegisterFences(loader);
  RegisterJsonFields(loader);
  RegisterMarkOfScales(loader);
  RegisterMarksOfFloats(loader);
  RegisterNumeric(loader);
  RegisterRules(loader);
  RegisterSpans(loader);
  auto& steps = duck::DBConfig::GetConfig(database).optimizer_extensions;
  steps.insert(steps.begin(), {FenceStep(), PlanStep<RefuseEstimatedResults>(),
                               PlanStep<RefuseOtherSpellings>(), PlanStep<KeepDaysOfSpans>(),
                               PlanStep<MendCasts>(), PlanStep<GuardEstimates>(), FrameStep()});
  steps.push_back(PlanStep<MendDifferences>());
  // The optimizer works out constants, and finds the functions of what it copies again by name.
  steps.push_back(PlanStep<CheckResults>());
  steps.back().optimize_function = steps.back().pre_optimize_function;
}

void Translate(duck::ClientContext& context, duck::SQLStatement& statement, const std::string& sql,
               const Parameters& parameters) {
  if (QueryOf(statement) != nullptr)
    Translation(context, statement, sql, parameters, Values::kReal).Finish();
}

Description Describe(duck::ClientContext& context, duck::SQLStatement& statement,
                     const std::string& sql, const Parameters& parameters) {
  return Translation(context, statement, sql, parameters, Values::kStandIns).Describe();
}

void MarkJson(const duck::vector<LogicalType>& types, ArrowSchema& schema) {
  // One entry: the key's length and bytes, and the length of its empty value.
  static constexpr struct {
    int32_t entries = 1;
    int32_t key_bytes = 4;
    std::array<char, 4> key = {'j', 's', 'o', 'n'};
    int32_t value_bytes = 0;
  } kMetadata;
  for (size_t i = 0; i < types.size(); ++i) {
    if (types[i].IsJSONType())
      schema.children[i]->metadata = reinterpret_cast<const char*>(&kMetadata);
  }
}

}  // namespace lacuna::query::postgres
