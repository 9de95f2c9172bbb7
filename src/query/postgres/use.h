// What the files of rules.h share.
#pragma once

#include <optional>
#include <string>
#include <utility>

#include "query/duck.h"
#include "query/postgres/casts.h"
#include "query/types/expressions.h"

namespace lacuna::query::postgres {

// A call whose arguments are bound. A rule takes them, and returns what the call means.
struct Use {
  duck::ClientContext& context;
  std::string name;
  duck::vector<ExpressionPtr> arguments;

  duck::LogicalType Type(size_t index) const { return arguments[index]->return_type; }
  ExpressionPtr Take(size_t index) { return std::move(arguments[index]); }
  void Cast(size_t index, const duck::LogicalType& type) {
    arguments[index] = PlainCast(context, Take(index), type);
  }
  // Empty unless the argument is constant text.
  std::optional<std::string> Text(size_t index) const {
    const auto value = ConstantValue(context, *arguments[index]);
    if (!value || value->IsNull() || value->type().id() != duck::LogicalTypeId::VARCHAR) return {};
    return duck::StringValue::Get(*value);
  }
  // The engine's function of that name, or of the same.
  ExpressionPtr As(const std::string& function) {
    return Call(context, function, std::move(arguments));
  }
  ExpressionPtr Plain() { return As(name); }
};

// The integer as a BIGINT, or else that refusal.
ExpressionPtr Within(duck::ClientContext& context, ExpressionPtr number, int64_t least,
                     int64_t most, const char* refusal);

// time_rules.cc
ExpressionPtr Part(Use& use);
ExpressionPtr Instant(Use& use);
ExpressionPtr Truncation(Use& use);
ExpressionPtr Zoned(Use& use);
ExpressionPtr OfYear(Use& use);
void RunQuarter(duck::DataChunk& rows, duck::ExpressionState& state, duck::Vector& result);
void RunZone(duck::DataChunk& rows, duck::ExpressionState& state, duck::Vector& result);

// percentiles.cc. PostgreSQL finds a rank in floats, where 0.07 * 100 is over 7.
ExpressionPtr Fractions(Use& use);

// pattern_rules.cc
ExpressionPtr Like(Use& use);
ExpressionPtr Match(Use& use);
ExpressionPtr Replacement(Use& use);
ExpressionPtr Separator(Use& use);
void RunPattern(duck::DataChunk& rows, duck::ExpressionState& state, duck::Vector& result);

}  // namespace lacuna::query::postgres
