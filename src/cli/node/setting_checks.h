// Whether a node would accept its settings, as far as that does not depend on its machine.
#pragma once

#include "base/result.h"
#include "cli/config_file.h"

namespace lacuna::cli {

// Each runs the node's own checks, and opens no file.
Status CheckHostSettings(const SettingTexts& settings);
Status CheckOriginSettings(const SettingTexts& settings);

}  // namespace lacuna::cli
