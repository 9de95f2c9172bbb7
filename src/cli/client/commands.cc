#include "cli/client/commands.h"

namespace lacuna::cli {

void AddClientCommands(CLI::App& /*app*/) {}

}  // namespace lacuna::cli
