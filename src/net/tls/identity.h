// Who is at the other end of a link, as its certificate says.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace lacuna::net {

enum class Role : uint8_t { kHost, kPublisher, kOrigin, kCatalog };

std::string_view RoleName(Role role);
Result<Role> ParseRole(std::string_view name);

// The grant that covers every table, present and future.
inline constexpr std::string_view kAllTables = "*";

struct Identity {
  Role role = Role::kHost;
  std::string name;
  std::vector<std::string> read_tables;     // Table names, or kAllTables.
  std::vector<std::string> publish_tables;  // Counts only for a publisher.

  // An origin reads everything, and a publisher also reads what it may publish.
  bool MayRead(std::string_view table) const;
  bool MayPublish(std::string_view table) const;
  // Issued with `--read none`. It sees all metrics, and no table, even one of that name.
  bool IsMonitor() const;
  // Whether it has the same role as `other`, and may do all that `other` may.
  bool Includes(const Identity& other) const;

  bool operator==(const Identity&) const = default;
};

}  // namespace lacuna::net
