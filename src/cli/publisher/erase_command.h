#pragma once

#include "cli/command.h"

namespace lacuna::cli {

void AddErase(CLI::App& app);

}  // namespace lacuna::cli
