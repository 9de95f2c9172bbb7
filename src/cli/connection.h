// The settings that every command which talks to the origins shares.
#pragma once

#include <CLI/CLI.hpp>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/result.h"

namespace lacuna::cli {

struct ConnectionSettings {
  Path ca;
  Path cert;
  Path key;
  std::vector<std::string> origins;  // As "host:port".
};

void AddConnectionSettings(CLI::App& command, ConnectionSettings& settings);

}  // namespace lacuna::cli
