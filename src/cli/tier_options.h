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

// Adds `--state-dir`, unless the command has it.
void AddStateDirSetting(CLI::App& command, Path& state_dir);
// The folder within that one, or within the default if it is empty, for the settings' authority.
// It also has `options` remember its tier beside that folder.
Result<Path> UseStateDir(const ConnectionSettings& settings, const Path& state_dir,
                         net::TierOptions& options);

// For a command that a person or a job runs. It says on standard error when it first has to wait.
void WaitOutRestarts(net::TierOptions& options, Duration patience);

}  // namespace lacuna::cli
