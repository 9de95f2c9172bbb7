// JSON as clients send it, without rounding their parameters.
#pragma once

#include <optional>
#include <string_view>

#include "base/result.h"
#include "host/json.h"

namespace lacuna::host {

// An array or an object under the key "params" becomes a string of JSON, as a client may also send
// it. That is not parsed, or even checked, since it may be large.
Result<Json> ParseRequestJson(std::string_view text);

// A number that is not a 64-bit integer is kept as it was written.
Result<Json> ParseParams(std::string_view text);
// The text of such a number.
std::optional<std::string_view> WrittenNumber(const Json& value);

}  // namespace lacuna::host
