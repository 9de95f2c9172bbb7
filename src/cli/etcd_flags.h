// How a member of the catalog is started.
#pragma once

#include <string>
#include <vector>

#include "base/file.h"
#include "net/address.h"

namespace lacuna::cli {

struct CatalogMember {
  std::string name;
  net::Address client;  // Where origins reach it.
  net::Address peer;    // Where other members do.
};

// What to listen on so as to be reached at `address`: itself if it is an IP address, and otherwise
// every interface, since a name can resolve differently on its own machine.
net::Address ListenAddressFor(const net::Address& address);

// etcd's flags for `member` of `members`. It admits only origins and other members. `bundle` has
// its certificates and its folder "data"; an empty one makes those paths relative.
std::vector<std::string> EtcdFlags(const CatalogMember& member,
                                   const std::vector<CatalogMember>& members, const Path& bundle);

}  // namespace lacuna::cli
