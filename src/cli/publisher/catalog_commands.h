// `commit`, `tag`, `tags`, `drop`, `backup` and `restore`.
#pragma once

#include <CLI/CLI.hpp>

namespace lacuna::cli {

void AddCatalogCommands(CLI::App& app);
void AddDropCommand(CLI::App& app);
void AddBackupCommands(CLI::App& app);

}  // namespace lacuna::cli
