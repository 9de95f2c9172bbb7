// Which loss a tier would survive, for operators. Pure.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "net/wire.h"
#include "origin/catalog/records.h"

namespace lacuna::origin {

// A tier at one moment. With only the roster and etcd's members set, all is well in it.
struct Exposure {
  Roster roster;
  std::vector<net::CatalogMemberStatus> catalog;  // With labels where they are known.
  std::set<std::string> down;
  // As in net::OriginStatus, over all origins.
  std::optional<uint64_t> fewest_copies;
  uint64_t exposed_blobs = 0;
  // The origins whose copies those figures may count, though they are down or may have lost them.
  size_t in_doubt = 0;
  std::set<std::string> full;    // Their ledgers still confirm, but they take no copies.
  std::set<std::string> adrift;  // They keep their copies, but confirm nothing.
};

struct Protection {
  size_t origins = 0;       // That may be lost, any of them, without losing data.
  bool domain = false;      // The same for any one site or rack.
  bool goes_on = false;     // And without any one of those, commits and etcd go on too.
  size_t etcd_members = 0;  // That may be lost without stopping etcd.
  std::string line;         // All that, and what stands in the way of more.
};

Protection ProtectionOf(const Exposure& tier);

// Whether it would survive less than if all were well.
bool IsReduced(const Exposure& tier);

}  // namespace lacuna::origin
