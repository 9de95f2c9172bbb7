#include "host/pool/memory_plan.h"

#include <algorithm>
#include <chrono>

namespace lacuna::host {
namespace {

// Each query may count on this much, which a scan with a small result needs.
constexpr uint64_t kOccupantBytesMin = 48'000'000;
// By then it has mostly taken what it needs at first. If not, one is killed and runs again.
constexpr Duration kSettlingTime = std::chrono::seconds(1);
// Queries that fill the memory must not keep a small one waiting.
constexpr size_t kOccupantsAlwaysAdmitted = 3;
constexpr Duration kCrowdWait = std::chrono::seconds(60);
// About what the kernel can fault in for one thread.
constexpr uint64_t kGrowthBytesPerMicrosecond = 3000;
// What a worker takes in one of the kernel's ticks, before it sees that it has passed its grant.
constexpr uint64_t kStepBytes = 8'000'000;
constexpr std::chrono::microseconds kLookIntervalMin(1000);
constexpr std::chrono::microseconds kLookIntervalMax(50'000);

uint64_t Less(uint64_t bytes, uint64_t taken) { return bytes - std::min(bytes, taken); }

// Whether it may take the other's memory. One that is answering may if the other can still be run
// again, and one that is being run again may if the other came later, too.
bool Outranks(const Occupant& one, const Occupant& other) {
  return !other.answering && (one.answering || (one.alone && other.age < one.age));
}

template <typename Test, typename Before>
std::optional<size_t> First(std::span<const Occupant> occupants, const Test& eligible,
                            const Before& before) {
  std::optional<size_t> first;
  for (size_t i = 0; i < occupants.size(); ++i) {
    if (eligible(occupants[i]) && (!first || before(occupants[i], occupants[*first]))) first = i;
  }
  return first;
}

template <typename Test>
std::optional<size_t> Largest(std::span<const Occupant> occupants, const Test& eligible) {
  return First(occupants, eligible, [](auto& one, auto& other) { return one.bytes > other.bytes; });
}

template <typename Test>
std::optional<size_t> Youngest(std::span<const Occupant> occupants, const Test& eligible) {
  return First(occupants, eligible, [](auto& one, auto& other) { return one.age < other.age; });
}

}  // namespace

bool MemoryPlan::HasRoomForAnother(uint64_t fixed_bytes,
                                   std::span<const Occupant> occupants) const {
  uint64_t promised = fixed_bytes + kOccupantBytesMin;
  for (const Occupant& occupant : occupants) {
    const bool settled = occupant.age >= kSettlingTime;
    promised += settled ? occupant.bytes : std::max(occupant.bytes, kOccupantBytesMin);
  }
  return occupants.size() < kOccupantsAlwaysAdmitted || !IsNearLimit(promised);
}

bool MemoryPlan::MayRunInCrowd(Duration waited, bool patient,
                               std::span<const Occupant> occupants) const {
  uint64_t ahead_bytes = 0;
  for (const Occupant& occupant : occupants) {
    // Those that were crowded out together must not come back together.
    if (occupant.alone && occupant.age < kCrowdWait) return false;
    if (occupant.alone || occupant.age > waited) ahead_bytes += occupant.bytes;
  }
  return waited >= kCrowdWait && !(patient && IsCrowd(ahead_bytes));
}

bool MemoryPlan::HasRoomToAnswer(uint64_t fixed_bytes, std::span<const Occupant> occupants,
                                 size_t index) const {
  if (occupants[index].answering) return true;
  uint64_t others_bytes = 0;
  for (const Occupant& occupant : occupants) {
    if (occupant.answering) others_bytes += std::max(occupant.bytes, occupant.recent_bytes);
  }
  const uint64_t own_bytes = std::max(occupants[index].bytes, occupants[index].recent_bytes);
  return !IsCrowd(own_bytes) || !IsCrowd(others_bytes) ||
         own_bytes + others_bytes <= Less(kill_bytes(), fixed_bytes) / 2;
}

uint64_t MemoryPlan::Allowance(uint64_t fixed_bytes, std::span<const Occupant> occupants,
                               size_t index) const {
  const uint64_t room = Less(kill_bytes(), fixed_bytes);
  uint64_t left = room;
  for (size_t i = 0; i < occupants.size(); ++i) {
    if (i != index && !Outranks(occupants[index], occupants[i]))
      left = Less(left, occupants[i].bytes);
  }
  return std::max({left, room / occupants.size(), kOccupantBytesMin});
}

std::vector<uint64_t> MemoryPlan::Grants(uint64_t fixed_bytes, uint64_t passing_bytes,
                                         std::span<const Occupant> occupants) const {
  uint64_t free = Less(kill_bytes(), fixed_bytes + passing_bytes);
  uint64_t returning_bytes = passing_bytes;
  for (const Occupant& occupant : occupants) {
    free = Less(free, std::max(occupant.bytes, occupant.recent_bytes));
    returning_bytes += Less(occupant.recent_bytes, occupant.bytes);
  }
  const uint64_t share = free / std::max<size_t>(occupants.size(), 1);
  // If not all can have a step, those that are growing take theirs one at a time. With nothing
  // free, that goes on until someone is killed, unless memory is about to come back.
  size_t steps =
      free >= kStepBytes || (returning_bytes < kStepBytes && !Victim(fixed_bytes, occupants))
          ? std::max<size_t>(free / kStepBytes, 1)
          : 0;
  std::vector<uint64_t> grants;
  for (const Occupant& occupant : occupants) {
    const bool waits = occupant.standing && share < kStepBytes && steps == 0;
    if (occupant.standing && steps > 0) --steps;
    const uint64_t own = std::max(occupant.bytes, occupant.recent_bytes);
    grants.push_back(waits && own == occupant.bytes ? 0 : own + Less(share, kStepBytes));
  }
  return grants;
}

std::optional<size_t> MemoryPlan::Victim(uint64_t fixed_bytes,
                                         std::span<const Occupant> occupants) const {
  uint64_t total = fixed_bytes;
  for (const Occupant& occupant : occupants) total += occupant.bytes;
  if (total <= kill_bytes()) return std::nullopt;
  const auto large = [](const Occupant& occupant) { return occupant.bytes > kOccupantBytesMin; };
  // In order of the harm done. The first is run again, and its user notices only a delay.
  auto victim =
      Largest(occupants, [&](auto& it) { return large(it) && !it.answering && !it.alone; });
  // Of those that are being run again, the oldest is spared, so that each ends in turn.
  if (!victim) victim = Youngest(occupants, [&](auto& it) { return large(it) && !it.answering; });
  if (!victim) victim = Largest(occupants, [&](auto& it) { return large(it) && it.stalled; });
  // Allowance() has let a large answer count on the memory of small queries that can be run again.
  const auto can_run_again = [](const Occupant& it) { return !it.answering && !it.alone; };
  uint64_t kept = total;
  for (const Occupant& occupant : occupants) kept -= can_run_again(occupant) ? occupant.bytes : 0;
  if (!victim && kept <= kill_bytes() && std::ranges::any_of(occupants, large)) {
    victim = Largest(occupants, can_run_again);
  }
  if (!victim) victim = Largest(occupants, large);
  // With only a few small occupants, it is the daemon that has the memory.
  if (victim || occupants.size() <= kOccupantsAlwaysAdmitted) return victim;
  victim = Largest(occupants, [](auto& it) { return it.bytes > 0 && !it.answering; });
  return victim ? victim : Largest(occupants, [](auto& it) { return it.bytes > 0; });
}

Duration MemoryPlan::LookInterval(uint64_t total_bytes, size_t threads) const {
  const std::chrono::microseconds until_full(
      Less(kill_bytes(), total_bytes) / kGrowthBytesPerMicrosecond / std::max<size_t>(threads, 1));
  return std::clamp(until_full, kLookIntervalMin, kLookIntervalMax);
}

}  // namespace lacuna::host
