// The config file: flat TOML whose keys are the commands' settings.
#pragma once

#include <CLI/CLI.hpp>
#include <string>

#include "base/file.h"
#include "base/result.h"

namespace lacuna::cli {

// The type name that marks a setting as a path.
inline constexpr const char* kPathType = "PATH";

// "disk_budget" for "disk-budget".
std::string ConfigKey(std::string flag_name);

// Gives `command` the file's value for each setting that no flag gave. With an empty `path` it
// reads the first default place that exists, if any. One file may serve several commands, so only
// a key that none of them has is an error. The thin client program does not know the daemons' keys,
// so it reports only one that looks like a misspelling of its own.
Status ApplyConfigFile(Path path, CLI::App& command);

}  // namespace lacuna::cli
