#pragma once

#include <CLI/CLI.hpp>

namespace lacuna::cli {

// `cluster hosts` and `cluster publishes`.
void AddFleetCommands(CLI::App& app);

}  // namespace lacuna::cli
