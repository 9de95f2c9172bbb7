// How the workers share the memory limit. These are only the rules: the pool applies them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/clock.h"

namespace lacuna::host {

// A worker that is running a query.
struct Occupant {
  uint64_t bytes = 0;
  bool answering = false;     // It has sent a byte, so it can't be run again.
  bool stalled = false;       // Its client has stopped reading.
  bool alone = false;         // It is being run again already.
  bool standing = false;      // It has used up its grant.
  uint64_t recent_bytes = 0;  // The most that it has lately held.
  Duration age{};             // Of its run.
};

// `fixed_bytes` is all that is not an occupant's. Idle workers are left out, since they go first.
class MemoryPlan {
 public:
  explicit MemoryPlan(uint64_t limit_bytes) : limit_bytes_(limit_bytes) {}

  uint64_t limit_bytes() const { return limit_bytes_; }

  bool HasRoomForAnother(uint64_t fixed_bytes, std::span<const Occupant> occupants) const;
  // Near the limit, idle workers end and stalled readers give theirs up.
  bool IsNearLimit(uint64_t total_bytes) const { return total_bytes > limit_bytes_ / 4 * 3; }
  // Whether a query that fails beside this much might fit alone.
  bool IsCrowd(uint64_t others_bytes) const { return others_bytes > limit_bytes_ / 8; }
  // Whether a query that was crowded out, and has waited for so long, runs again though the crowd
  // is still there. A `patient` one waits for all that were there before it.
  bool MayRunInCrowd(Duration waited, bool patient, std::span<const Occupant> occupants) const;
  // Answers can't be run again, so large ones need room to grow beside each other.
  bool HasRoomToAnswer(uint64_t fixed_bytes, std::span<const Occupant> occupants,
                       size_t index) const;
  // What an occupant should keep within, by spilling or by failing.
  uint64_t Allowance(uint64_t fixed_bytes, std::span<const Occupant> occupants, size_t index) const;
  // What each occupant may hold until the next look, past which it stands still. Together they
  // fit the limit. `passing_bytes` are those of idle workers, and of killed ones that are not gone.
  std::vector<uint64_t> Grants(uint64_t fixed_bytes, uint64_t passing_bytes,
                               std::span<const Occupant> occupants) const;
  // Who must be killed now, if anyone.
  std::optional<size_t> Victim(uint64_t fixed_bytes, std::span<const Occupant> occupants) const;
  // How long it is safe not to look, while this many threads may be filling memory.
  Duration LookInterval(uint64_t total_bytes, size_t threads) const;

 private:
  // The rest is for what the daemon takes between two looks, and for the last step past a grant.
  uint64_t kill_bytes() const { return limit_bytes_ - (limit_bytes_ / 12); }

  uint64_t limit_bytes_;
};

}  // namespace lacuna::host
