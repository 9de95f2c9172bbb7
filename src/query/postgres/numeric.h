// PostgreSQL's NUMERIC, as far as the engine's decimals of 38 digits reach.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "duckdb/main/extension/extension_loader.hpp"
#include "format/bounds.h"
#include "query/duck.h"

namespace lacuna::query::postgres {

// In PostgreSQL each value has a scale of its own. Here a column has one, and it is this where
// that can't be known beforehand: in a quotient, and in a bare NUMERIC made of floats or of text.
inline constexpr uint8_t kFreeScale = 20;
duck::LogicalType FreeNumeric();

// Whether clients see it as a NUMERIC, and whether as an integer.
bool IsNumeric(const duck::LogicalType& type);
bool IsInteger(const duck::LogicalType& type);
// Zero for an integer.
uint8_t ScaleOf(const duck::LogicalType& type);

// The DECIMAL of 38 digits with the scale of `type`.
duck::LogicalType Widest(const duck::LogicalType& type);

inline format::Int128 UnitsOf(duck::hugeint_t stored) {
  return format::Int128{stored.upper} * (format::Int128{1} << 64) + stored.lower;
}

// What an aggregate of NUMERICs knows of its argument.
struct InputScale final : duck::FunctionData {
  explicit InputScale(int input_scale) : scale(input_scale) {}
  duck::unique_ptr<FunctionData> Copy() const override {
    return duck::make_uniq<InputScale>(scale);
  }
  bool Equals(const FunctionData& other) const override {
    return scale == other.Cast<InputScale>().scale;
  }
  int scale;
};

// Makes `function` the engine's aggregate of that name, for one argument.
duck::unique_ptr<duck::FunctionData> BindEngineAggregate(duck::ClientContext& context,
                                                         const std::string& name,
                                                         duck::AggregateFunction& function,
                                                         duck::vector<ExpressionPtr>& arguments);

// __pg_quotient(a, b) and __pg_product(a, b) take integers or decimals.
// __pg_numeric(x, like, rounds) gives x the type of `like`. Unless it rounds, lost digits are an
// error. __pg_sum and __pg_avg are aggregates with PostgreSQL's types.
void RegisterNumeric(duck::ExtensionLoader& loader);

}  // namespace lacuna::query::postgres
