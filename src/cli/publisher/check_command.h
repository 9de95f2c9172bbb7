// `check` and `upgrade`, which deal with what earlier releases stored.
#pragma once

#include <CLI/CLI.hpp>

namespace lacuna::cli {

void AddCheckCommand(CLI::App& app);

}  // namespace lacuna::cli
