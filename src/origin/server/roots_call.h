#pragma once

#include <string>
#include <string_view>

#include "net/tls/identity.h"
#include "origin/core.h"

namespace lacuna::origin {

// The reply to net::kRootsPath. Blocks.
Result<std::string> AnswerRoots(Core& core, const net::Identity& client, std::string_view body);

}  // namespace lacuna::origin
