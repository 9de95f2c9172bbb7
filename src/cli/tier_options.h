#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "cli/connection.h"
#include "net/tier.h"

namespace lacuna::cli {

Result<std::vector<net::Address>> ParseAddresses(const std::vector<std::string>& texts);

// Loads the certificates and parses the origins' addresses. All four settings are required.
Result<net::TierOptions> LoadTierOptions(const ConnectionSettings& settings);

// For a command that a person or a job runs. It says on standard error when it first has to wait.
void WaitOutRestarts(net::TierOptions& options, Duration patience);

}  // namespace lacuna::cli
