// The folder of a local cluster: for each node a certificate, a config file and a data folder.
#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/result.h"
#include "cli/cluster/port.h"
#include "net/tls/identity.h"

namespace lacuna::cli {

struct ClusterOptions {
  Path directory;  // Absolute.
  // Absent: as many as the folder has, or one.
  std::optional<size_t> origins;
  std::optional<size_t> hosts;
  // Lines of TOML, which are put into the config of each such node.
  std::vector<std::string> origin_settings;
  std::vector<std::string> host_settings;
};

struct LocalNode {
  std::string name;
  net::Role role = net::Role::kHost;
  Path folder;
  std::string address;  // "host:port", or a host's socket.
  std::string metrics_address;
  std::vector<std::string> argv;

  Path config() const { return folder / "config.toml"; }
  Path data() const { return folder / "data"; }
  Path log() const { return folder / "log"; }
};

struct ClusterLayout {
  Path publisher_config;
  std::vector<LocalNode> nodes;  // Catalog members, then origins, then hosts.
};

// The origins and hosts of later layouts get this flag before their command.
void PassOnToNodes(std::string flag);

// Creates whatever the folder lacks. Config files that exist keep their keys, except those that
// the options set.
Result<ClusterLayout> PrepareCluster(const ClusterOptions& options, PortKeeper& ports);

}  // namespace lacuna::cli
