// What the commands that issue certificates share.
#pragma once

#include <CLI/CLI.hpp>
#include <chrono>

#include "base/file.h"
#include "base/result.h"
#include "net/tls/authority.h"

namespace lacuna::cli {

// Tells the user if it had to create one.
Result<net::Authority> OpenOrCreateAuthority(const Path& folder);

// All that may be bundles in a folder such as `cluster plan` writes.
std::vector<Path> BundlesIn(const Path& folder);

void AddLifetimeOption(CLI::App& command, std::chrono::seconds& lifetime);

}  // namespace lacuna::cli
