#pragma once

#include "base/result.h"
#include "cli/connection.h"
#include "net/tier.h"

namespace lacuna::cli {

// Loads the certificates and parses the origins' addresses. All four settings are required.
Result<net::TierOptions> LoadTierOptions(const ConnectionSettings& settings);

}  // namespace lacuna::cli
