#include "cli/commands.h"

namespace lacuna::cli {

void AddGenerateCommand(CLI::App& /*app*/) {}

}  // namespace lacuna::cli
