// The options that settle a change of columns, which `publish` and `sync` share.
#pragma once

#include <CLI/CLI.hpp>

#include "publish/input/schema_change.h"

namespace lacuna::cli {

// --rename-column and --allow-column-changes.
void AddColumnChangeOptions(CLI::App& command, publish::ColumnEdits& edits);

}  // namespace lacuna::cli
