// Who is asking, on a host that several people share.
#pragma once

#include <sys/types.h>
#include <unistd.h>

#include <string>
#include <string_view>

#include "base/result.h"

namespace lacuna::host {

struct User {
  uid_t id = ::geteuid();

  // Whoever runs the host, or root.
  bool is_owner() const { return id == 0 || id == ::geteuid(); }
  bool MaySee(const User& other) const { return is_owner() || id == other.id; }
  // The login name, or else the number.
  std::string Name() const;

  // Fails with kDenied (not_owner) for anyone else. `act` is as in "evict".
  Status CheckIsOwner(std::string_view act) const;
  // The name under which the mirror keeps this user's pin: "alice/week", or the owner's "week".
  std::string PinName(const std::string& pin) const;
};

}  // namespace lacuna::host
