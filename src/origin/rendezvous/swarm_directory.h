// Which hosts have lately wanted which pieces. It is only a hint, and lives only in memory.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <list>
#include <map>
#include <random>
#include <string>
#include <unordered_map>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "net/rendezvous_wire.h"

namespace lacuna::origin {

struct Swarm;

struct SwarmPiece {
  uint64_t key = 0;
  uint32_t references = 0;  // From swarms.
  uint32_t askers = 0;      // Serving hosts that have wanted it.
  uint32_t leases = 0;
  uint32_t reliefs = 0;  // Leases given because peers did not supply it.
  Deadline leased_at;
  Deadline sourced_at;  // When a host last said that it had found a source.
  // A sample of the swarms that list it. The first is that of its latest lease.
  std::array<Swarm*, 4> swarms{};
};

struct SwarmMember {
  net::Contact contact;
  std::string site;
  uint32_t neighbours = 0;  // How often it was introduced, either way.
};

// The hosts that wanted exactly one list of pieces.
struct Swarm {
  std::pair<std::string, uint64_t> name;  // Table and key.
  std::vector<SwarmPiece*> pieces;
  std::vector<SwarmMember> members;  // Those that serve.
  std::unordered_map<net::HostId, size_t> member_places;
  std::map<net::Address, size_t> address_places;
  Deadline used_at;
  Deadline period_start;
  uint32_t period_askers = 0;

  SwarmMember* FindMember(net::HostId host);
};

struct DirectoryLimits {
  // Counts each piece of each swarm and each member. Past it, the least recent swarms go.
  size_t entries_max = 1'000'000;
  size_t members_max = 8'192;  // In one swarm. Past it, a new member replaces one at random.
  Duration lifetime = std::chrono::minutes(30);  // Of a swarm that nobody announces.
};

// Not thread-safe. A pointer into it is good until the next Trim().
class SwarmDirectory {
 public:
  SwarmDirectory(DirectoryLimits limits, uint64_t seed) : limits_(limits), random_(seed) {}

  // Marks the swarm as used. Null if it is unknown.
  Swarm* Find(const std::string& table, uint64_t key, Deadline now);
  Swarm& Add(const std::string& table, uint64_t key, const std::vector<uint64_t>& piece_keys,
             Deadline now);
  // A host that has restarted takes the place of its old self.
  SwarmMember& Enrol(Swarm& swarm, SwarmMember member);
  void Trim(Deadline now);

  size_t entries() const { return entries_; }
  std::mt19937_64& random() { return random_; }

 private:
  void Sample(SwarmPiece& piece, Swarm& swarm);

  const DirectoryLimits limits_;
  std::mt19937_64 random_;
  const uint64_t salt_ = random_();
  std::list<Swarm> swarms_;  // Least recently used first.
  std::map<std::pair<std::string, uint64_t>, std::list<Swarm>::iterator> by_name_;
  std::unordered_map<uint64_t, SwarmPiece> pieces_;
  size_t entries_ = 0;
};

}  // namespace lacuna::origin
