// A moment as users write it.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace lacuna::format {

// Whether the text starts with a date, and so can be meant as nothing else.
bool LooksLikeInstant(std::string_view text);

// "2027-01-05T17:00:00Z" or "2027-01-05 12:00-05:00", as milliseconds since 1970, rounded down. The
// zone is required, since the same text must mean the same on every machine.
Result<int64_t> ParseInstant(std::string_view text);

// In UTC, with milliseconds only if there are any.
std::string FormatInstant(int64_t unix_ms);

}  // namespace lacuna::format
