#include "cli/commands.h"

namespace lacuna::cli {

void AddPublishCommands(CLI::App& /*app*/) {}

}  // namespace lacuna::cli
