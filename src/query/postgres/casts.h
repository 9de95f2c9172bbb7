// Casts between bound expressions, as PostgreSQL makes them.
#pragma once

#include <optional>
#include <string>

#include "duckdb/main/extension/extension_loader.hpp"
#include "query/duck.h"

namespace lacuna::query::postgres {

// The engine's own cast, or nothing if `value` has that type.
ExpressionPtr PlainCast(duck::ClientContext& context, ExpressionPtr value,
                        const duck::LogicalType& type);
ExpressionPtr CastAs(duck::ClientContext& context, ExpressionPtr value,
                     const duck::LogicalType& type);
// To a NUMERIC without a scale, or to an array of them. With `is_rounded` the caller will round it,
// so digits far past the point don't matter.
ExpressionPtr AsNumeric(duck::ClientContext& context, ExpressionPtr value, bool is_rounded = false);
ExpressionPtr AsNumerics(duck::ClientContext& context, ExpressionPtr value);

// Whether it is quoted text or a parameter, which has no type until it meets one.
bool IsUntyped(const duck::Expression& value);
// The text of such a value, unless it is NULL.
std::optional<std::string> UntypedText(const duck::Expression& value);

// For an operand that is used twice.
ExpressionPtr CopyOf(const duck::Expression& value);

// Whether the engine prints values of this type as PostgreSQL does.
bool PrintsAlike(const duck::LogicalType& type);
// Whether it differs only in that the engine writes .25 for 0.25.
bool LacksLeadingZero(const duck::LogicalType& type);
// These do so from the year 1 on.
bool HasEra(const duck::LogicalType& type);
// Puts PostgreSQL's text in place of each such part of the value, at any depth.
ExpressionPtr TimesAsText(duck::ClientContext& context, ExpressionPtr value);

void RegisterCasts(duck::ExtensionLoader& loader);

}  // namespace lacuna::query::postgres
