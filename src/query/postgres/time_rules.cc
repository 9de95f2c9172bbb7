// The rules for fields of times, and for zones.
#include <algorithm>

#include "duckdb/common/enums/date_part_specifier.hpp"
#include "duckdb/common/vector_operations/unary_executor.hpp"
#include "duckdb/planner/expression/bound_case_expression.hpp"
#include "query/postgres/checks.h"
#include "query/postgres/input.h"
#include "query/postgres/use.h"
#include "query/postgres/zone_names.h"
#include "query/types/file_types.h"
#include "query/types/time/digits.h"

namespace lacuna::query::postgres {
namespace {

using duck::DatePartSpecifier;
using duck::LogicalType;
using duck::LogicalTypeId;
using duck::string_t;
using duck::Value;

std::optional<DatePartSpecifier> FieldOf(const Use& use) {
  const auto name = use.Text(0);
  if (!name && use.Type(0).id() == LogicalTypeId::VARCHAR && !IsUntyped(*use.arguments[0]))
    throw duck::NotImplementedException("the field of %s must be a constant", use.name);
  DatePartSpecifier field{};
  return name && duck::TryGetDatePartSpecifier(*name, field) ? std::optional(field) : std::nullopt;
}

ExpressionPtr InCommonEra(duck::ClientContext& context, ExpressionPtr year) {
  return Within(context, std::move(year), 1, INT64_MAX,
                "a year before 1 would be off by one; write a date such as '0044-03-15 BC'");
}

// As the engine counts, with a year 0. Of an instant, its own function would leave out the era.
ExpressionPtr YearOf(duck::ClientContext& context, ExpressionPtr time) {
  if (time->return_type.id() == LogicalTypeId::TIMESTAMP_TZ) {
    time = Call(context, "timezone", Constant(Value(context.GetClientProperties().time_zone)),
                std::move(time));
  }
  return Call(context, "year", std::move(time));
}

// A difference of nanoseconds has the fields that one of microseconds has.
void GiveFieldsToDuration(Use& use) {
  if (use.Type(1) == DurationType()) use.Cast(1, LogicalType::INTERVAL);
}

}  // namespace

// EXTRACT gives a NUMERIC and date_part a float. Seconds keep their fraction.
ExpressionPtr Part(Use& use) {
  const auto field = use.arguments.size() == 2 ? FieldOf(use) : std::nullopt;
  if (!field) return use.As("date_part");
  duck::ClientContext& context = use.context;
  if (const auto time = ConstantValue(context, *use.arguments[1]))
    CheckField(use.Text(0).value_or(""), *time);
  if (field != DatePartSpecifier::EPOCH) GiveFieldsToDuration(use);
  const auto scaled = [&](ExpressionPtr count, uint8_t width, uint8_t scale) {
    return Call(context, "*", PlainCast(context, std::move(count), LogicalType::DECIMAL(width, 0)),
                Constant(Value::DECIMAL(int64_t{1}, scale, scale)));
  };
  const bool exact = use.name == "extract";
  const bool is_span = use.Type(1).id() == LogicalTypeId::INTERVAL;
  const LogicalType whole = LogicalType::DECIMAL(18, 0);
  ExpressionPtr part;
  if (field == DatePartSpecifier::SECOND || field == DatePartSpecifier::MILLISECONDS) {
    use.arguments[0] = Constant(Value("microseconds"));
    part = scaled(use.As("date_part"), 9, field == DatePartSpecifier::SECOND ? 6 : 3);
  } else if (field == DatePartSpecifier::QUARTER && is_span) {
    part = PlainCast(context, Call(context, "__pg_quarter", use.Take(1)), whole);
  } else if ((field == DatePartSpecifier::YEAR || field == DatePartSpecifier::ISOYEAR) &&
             !is_span) {
    part = field == DatePartSpecifier::YEAR ? YearOf(context, use.Take(1)) : use.As("date_part");
    part = PlainCast(context, Call(context, "__pg_year", std::move(part)), whole);
  } else if (field == DatePartSpecifier::DECADE && !is_span) {
    part = Call(context, "/", YearOf(context, use.Take(1)), Constant(Value::DOUBLE(10)));
    part = PlainCast(context, Call(context, "floor", std::move(part)), whole);
  } else if (!exact) {
    part = use.As("date_part");
  } else if (field == DatePartSpecifier::JULIAN_DAY) {
    part = AsNumeric(context, use.As("date_part"));
  } else if (field != DatePartSpecifier::EPOCH || use.Type(1).id() == LogicalTypeId::DATE) {
    part = PlainCast(context, use.As("date_part"), whole);
  } else if (is_span) {
    part = PlainCast(context, use.As("date_part"), LogicalType::DECIMAL(24, 6));
  } else {
    const bool nanos = IsNanos(use.Type(1));
    part = scaled(Call(context, nanos ? "epoch_ns" : "epoch_us", use.Take(1)), 19, nanos ? 9 : 6);
  }
  return exact ? std::move(part) : PlainCast(context, std::move(part), LogicalType::DOUBLE);
}

// A date counts as its midnight in the session's zone.
ExpressionPtr Instant(Use& use) {
  // A date gets a zone, unless the other bound of its series is a timestamp without one.
  const bool is_local = use.arguments.size() > 1 && use.Type(1) == LogicalType::TIMESTAMP;
  if (use.Type(0).id() == LogicalTypeId::DATE)
    use.Cast(0, is_local ? LogicalType::TIMESTAMP : LogicalType::TIMESTAMP_TZ);
  return use.Take(0);
}

ExpressionPtr Truncation(Use& use) {
  if (use.arguments.size() != 2) return use.Plain();
  const auto field = FieldOf(use);
  if (field == DatePartSpecifier::CENTURY || field == DatePartSpecifier::MILLENNIUM)
    throw duck::NotImplementedException("date_trunc to a century or a millennium");
  GiveFieldsToDuration(use);
  if (use.Type(1).id() == LogicalTypeId::DATE) use.Cast(1, LogicalType::TIMESTAMP_TZ);
  if (field == DatePartSpecifier::DECADE && use.Type(1).id() != LogicalTypeId::INTERVAL) {
    ExpressionPtr year = InCommonEra(use.context, YearOf(use.context, CopyOf(*use.arguments[1])));
    use.arguments[1] = duck::make_uniq<duck::BoundCaseExpression>(
        IsNotNull(std::move(year)), CopyOf(*use.arguments[1]), Constant(Value(use.Type(1))));
  }
  ExpressionPtr start = use.Plain();
  if (start->return_type.id() != LogicalTypeId::DATE) return start;
  return PlainCast(use.context, std::move(start), LogicalType::TIMESTAMP);
}

ExpressionPtr OfYear(Use& use) {
  if (use.arguments.size() >= 3) use.arguments[0] = InCommonEra(use.context, use.Take(0));
  return use.Plain();
}

void RunQuarter(duck::DataChunk& rows, duck::ExpressionState&, duck::Vector& result) {
  duck::UnaryExecutor::Execute<duck::interval_t, int64_t>(
      rows.data[0], result, rows.size(),
      [](duck::interval_t span) { return span.months % 12 / 3 + (span.months < 0 ? -1 : 1); });
}

ExpressionPtr Zoned(Use& use) {
  const size_t zone = use.name == "timezone" ? 0 : 6;
  if (use.arguments.size() == 1) throw duck::NotImplementedException("give timezone a zone");
  if (use.arguments.size() != std::max<size_t>(zone + 1, 2))
    return zone == 0 ? use.Plain() : OfYear(use);
  const auto value = ConstantValue(use.context, *use.arguments[zone]);
  if (value && !value->IsNull() && value->type() == LogicalType::INTERVAL) {
    const int64_t micros = duck::Interval::GetMicro(duck::IntervalValue::Get(*value));
    use.arguments[zone] = Constant(Value(NameOfOffset(micros / duck::Interval::MICROS_PER_SEC)));
  } else if (const auto name = use.Text(zone); name && zone > 0 && ParseOffset(*name)) {
    use.arguments[zone] = Constant(Value(NameOfOffset(ParseOffset(*name).value_or(0))));
  }
  use.arguments[zone] = Call(use.context, "__pg_zone", use.Take(zone));
  if (zone == 0 && (use.Type(1).id() == LogicalTypeId::DATE || IsUntyped(*use.arguments[1])))
    use.Cast(1, LogicalType::TIMESTAMP_TZ);
  return zone == 0 ? use.Plain() : OfYear(use);
}

void RunZone(duck::DataChunk& rows, duck::ExpressionState&, duck::Vector& result) {
  duck::UnaryExecutor::Execute<string_t, string_t>(
      rows.data[0], result, rows.size(), [&](string_t name) {
        return duck::StringVector::AddString(result, ZoneForEngine(name.GetString()));
      });
}

}  // namespace lacuna::query::postgres
