#include "cli/commands.h"

namespace lacuna::cli {

void AddOriginCommands(CLI::App& /*app*/) {}

}  // namespace lacuna::cli
