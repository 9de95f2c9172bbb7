// The list of machines that `lacuna cluster plan` reads. docs/cluster.md describes it.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "net/address.h"
#include "net/domains.h"
#include "net/tls/authority.h"

namespace lacuna::cli {

struct Machine {
  size_t line = 0;
  net::Identity identity;
  net::Address address;                         // With the role's usual port, if none was given.
  std::map<std::string, std::string> settings;  // Config keys, the list's defaults included.

  net::Labels labels() const;
};

// The config keys that each role has.
using RoleKeys = std::map<net::Role, std::vector<std::string>>;

// Takes the file as editors and shells save it: UTF-8 or UTF-16 with a byte order mark, any line
// ends, tabs, comments and blank lines. An error lists the bad lines by number.
Result<std::vector<Machine>> ParseMachineList(std::string_view bytes, const RoleKeys& keys);

// Fails if there is any. They are by the number of their line.
Status RefuseBadLines(const std::map<size_t, std::string>& problems);

// Hosts read, and publishers publish, every table unless they were granted particular ones.
void AddDefaultGrants(net::Identity& identity);

}  // namespace lacuna::cli
