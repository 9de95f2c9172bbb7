// See net/census_wire.h.
#pragma once

#include <string>
#include <string_view>

#include "net/tls/identity.h"
#include "origin/core.h"

namespace lacuna::origin {

Result<std::string> AnswerCensus(Core& core, const net::Identity& client, std::string_view path,
                                 std::string_view body);

}  // namespace lacuna::origin
