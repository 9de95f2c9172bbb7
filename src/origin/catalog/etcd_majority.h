// What follows from the word of most of etcd's members, with or without a leader. Pure.
// journal/stalls.md gives the reasons, and rule_members_test.cc searches for a flaw in them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

namespace lacuna::origin::etcd {

// What one member has said since the question was asked.
struct Sighting {
  std::string member;
  std::string process;            // See CatalogStore::Process().
  std::string reign;              // See Reply::reign.
  std::set<std::string> fellows;  // All members, as it knows them. The settings may name fewer.
  int64_t revision = 0;
  bool applying = false;  // It knows of committed writes that `revision` may lack.
};

// A leader's term.
struct Reign {
  std::string id;  // See Reply::reign.
  std::string leader;
  size_t members = 0;
};

// What an origin has from its last trusted read.
struct Footing {
  std::vector<std::string> processes;  // See Vouched.
  int64_t revision = 0;
  // Beside one that is among `processes`. What Latest() then gives may be from an old disk, and
  // must not enter a ledger.
  bool any_process_counts = false;
};

// An origin shows a write only once most members know that it is committed, so that any majority
// can tell of it. This says whether that follows from `holders` having applied it in `reign`, whose
// leader has served a read, and so knows all that they do.
bool MostKnow(std::set<std::string> holders, const Reign& reign);

// The member that has applied most, if most members are sighted and among `processes`. No origin
// has then shown a later revision, whatever the others' disks have lost. Otherwise null.
const Sighting* Furthest(std::span<const Sighting> sightings,
                         const std::vector<std::string>& processes);

// The same, if its revision may also be shown. `reign` is that of the asker's last read, if known.
const Sighting* Latest(std::span<const Sighting> sightings, const Footing& footing,
                       const Reign& reign);

}  // namespace lacuna::origin::etcd
