// The options of every command that sends the host a statement.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "cli/client/host_link.h"

namespace lacuna::cli {

struct SqlArguments {
  std::string sql;
  std::vector<std::string> at;
  std::string definitions;
  std::string params;
  std::string time_zone = "UTC";
  std::optional<uint64_t> fetch_limit_bytes;
  std::optional<Duration> timeout;

  void AddOptions(CLI::App& command);
  Result<Json> Request(const HostLink& link) const;
};

}  // namespace lacuna::cli
