#include "cli/commands.h"

namespace lacuna::cli {

void AddCertCommands(CLI::App& /*app*/) {}

}  // namespace lacuna::cli
