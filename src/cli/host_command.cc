#include "cli/commands.h"

namespace lacuna::cli {

void AddHostCommands(CLI::App& /*app*/) {}

}  // namespace lacuna::cli
