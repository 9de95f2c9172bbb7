#pragma once

#include <span>

namespace lacuna::cli {

// The config keys of every command, those that the thin client does not link included. The build
// generates the definition, with config_keys_main.cc.
std::span<const char* const> AllConfigKeys();

}  // namespace lacuna::cli
