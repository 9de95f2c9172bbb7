#include "net/tls/identity.h"

#include <algorithm>
#include <array>

namespace lacuna::net {
namespace {

constexpr std::array<std::string_view, 4> kRoleNames = {"host", "publisher", "origin", "catalog"};

bool Covers(const std::vector<std::string>& grants, std::string_view table) {
  return std::ranges::any_of(
      grants, [&](const std::string& grant) { return grant == kAllTables || grant == table; });
}

}  // namespace

std::string_view RoleName(Role role) { return kRoleNames.at(static_cast<size_t>(role)); }

Result<Role> ParseRole(std::string_view name) {
  const auto* found = std::ranges::find(kRoleNames, name);
  if (found == kRoleNames.end()) {
    return Fail(Code::kInvalid, Reason::kBadRole,
                "'{}' is not a role; use host, publisher, origin or catalog", name);
  }
  return static_cast<Role>(found - kRoleNames.begin());
}

bool Identity::IsMonitor() const {
  return role == Role::kHost && read_tables.size() == 1 && read_tables.front() == "none";
}

bool Identity::MayRead(std::string_view table) const {
  if (role == Role::kCatalog || IsMonitor()) return false;
  return role == Role::kOrigin || Covers(read_tables, table) || MayPublish(table);
}

bool Identity::MayPublish(std::string_view table) const {
  return role == Role::kPublisher && Covers(publish_tables, table);
}

bool Identity::Includes(const Identity& other) const {
  const auto reads = [&](const std::string& table) { return MayRead(table); };
  const auto publishes = [&](const std::string& table) { return MayPublish(table); };
  if (role != other.role) return false;
  if (other.IsMonitor()) return IsMonitor();
  return role == Role::kCatalog || (std::ranges::all_of(other.read_tables, reads) &&
                                    std::ranges::all_of(other.publish_tables, publishes));
}

}  // namespace lacuna::net
