// Reading versions' roots from the origins.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "format/root.h"
#include "net/tier.h"

namespace lacuna::net {

// Each is checked against its token. The versions must not have expired.
Result<std::vector<format::Root>> ReadRoots(Tier& tier, const std::string& table,
                                            std::span<const format::Token> tokens);

}  // namespace lacuna::net
