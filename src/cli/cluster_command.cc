#include "cli/commands.h"

namespace lacuna::cli {

void AddClusterCommands(CLI::App& /*app*/) {}

}  // namespace lacuna::cli
