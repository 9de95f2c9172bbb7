#include "origin/catalog/etcd_majority.h"

#include <algorithm>

namespace lacuna::origin::etcd {
namespace {

size_t CountMembers(std::span<const Sighting> sightings) {
  std::set<std::string> members;
  for (const Sighting& each : sightings) members.insert(each.fellows.begin(), each.fellows.end());
  return members.size();
}

bool Counts(const Sighting& sighting, const std::vector<std::string>& processes) {
  return !sighting.applying && std::ranges::count(processes, sighting.process) > 0;
}

// The members that count, and have applied `revision`.
std::set<std::string> Holders(std::span<const Sighting> sightings,
                              const std::vector<std::string>& processes, int64_t revision) {
  std::set<std::string> holders;
  for (const Sighting& each : sightings) {
    if (Counts(each, processes) && each.revision >= revision) holders.insert(each.member);
  }
  return holders;
}

}  // namespace

bool MostKnow(std::set<std::string> holders, const Reign& reign) {
  if (reign.leader.empty()) return false;
  holders.insert(reign.leader);
  return 2 * holders.size() > reign.members;
}

const Sighting* Furthest(std::span<const Sighting> sightings,
                         const std::vector<std::string>& processes) {
  if (2 * Holders(sightings, processes, 0).size() <= CountMembers(sightings)) return nullptr;
  return &*std::ranges::max_element(sightings, {}, [&](const Sighting& each) {
    return Counts(each, processes) ? each.revision : -1;
  });
}

const Sighting* Latest(std::span<const Sighting> sightings, const Footing& footing,
                       const Reign& reign) {
  std::vector<std::string> processes = footing.processes;
  if (footing.any_process_counts && !Holders(sightings, processes, 0).empty()) {
    for (const Sighting& each : sightings) processes.push_back(each.process);
  }
  const Sighting* const latest = Furthest(sightings, processes);
  if (latest == nullptr) return nullptr;
  const size_t members = CountMembers(sightings);
  const std::set<std::string> holders = Holders(sightings, processes, latest->revision);
  const bool may_be_shown = latest->revision <= footing.revision || 2 * holders.size() > members ||
                            (latest->reign == reign.id && MostKnow(holders, reign));
  return may_be_shown ? latest : nullptr;
}

}  // namespace lacuna::origin::etcd
