#pragma once

#include <CLI/CLI.hpp>

namespace lacuna::cli {

// `cluster status`, `cluster retire`, `cluster forget` and `cluster recover`.
void AddTierCommands(CLI::App& app);

}  // namespace lacuna::cli
