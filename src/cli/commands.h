// The commands of lacuna-core, each family in its own file.
#pragma once

#include <CLI/CLI.hpp>

namespace lacuna::cli {

// The client's commands too.
void AddAllCommands(CLI::App& app);

void AddCertCommands(CLI::App& app);
void AddClusterCommands(CLI::App& app);
void AddGenerateCommand(CLI::App& app);
void AddHostCommands(CLI::App& app);
void AddOriginCommands(CLI::App& app);
void AddLostCommand(CLI::App& app);
void AddPlanCommand(CLI::App& app);
void AddPostgresCommand(CLI::App& app);
void AddPublishCommands(CLI::App& app);

}  // namespace lacuna::cli
