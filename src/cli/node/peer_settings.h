#pragma once

#include <CLI/CLI.hpp>

#include "fill/peer_options.h"

namespace lacuna::cli {

// The settings of `lacuna host` for links to other hosts. `options` must outlive the command.
void AddPeerSettings(CLI::App& command, fill::PeerOptions& options);

}  // namespace lacuna::cli
