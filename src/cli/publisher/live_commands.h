// `live` and `merge`.
#pragma once

#include <CLI/CLI.hpp>

namespace lacuna::cli {

void AddLiveCommands(CLI::App& app);

}  // namespace lacuna::cli
