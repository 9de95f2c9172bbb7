// The config file: flat TOML whose keys are the commands' settings.
#pragma once

#include <CLI/CLI.hpp>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/result.h"

namespace lacuna::cli {

// The type name that marks a setting as a path.
inline constexpr const char* kPathType = "PATH";

// "disk_budget" for "disk-budget".
std::string ConfigKey(std::string flag_name);

// The keys of a command and of all those below it, sorted.
std::vector<std::string> ConfigKeysOf(CLI::App& command);

// Tells a program that has only some of the commands about the keys of the others.
void DeclareConfigKeys(CLI::App& program, std::span<const char* const> keys);

// The first of the default places that exists, or an empty path.
Path DefaultConfigFile();

// Gives `command` the file's value for each setting that no flag gave. One file may serve several
// commands, so only a key that none of them has is an error.
Status ApplyConfigFile(const Path& path, CLI::App& command);

// By config key. The items of a list have commas between them.
using SettingTexts = std::map<std::string, std::string>;
// As a config file with these would. It passes over keys that the command does not have.
Status ApplySettings(const SettingTexts& settings, CLI::App& command);

}  // namespace lacuna::cli
