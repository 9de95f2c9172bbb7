// Runs a workload over a simulated disk, and checks what a power cut would leave at every call.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>

#include "base/file.h"
#include "base/result.h"
#include "sim/random.h"

namespace lacuna::sim {

// Drives shipped code, and remembers what that code has promised.
class Workload {
 public:
  enum class Moment : uint8_t { kDuringStep, kAfterStep };
  struct Step {
    std::string kind;
    Status outcome;
  };

  virtual ~Workload() = default;

  // Does one random thing. If its stores are not open, that is to open them.
  virtual Step Advance(FileSystem& disk, Random& random) = 0;
  // Checks a disk that lost power at some moment of the last step. It may change that disk.
  virtual Status Check(FileSystem& disk, Moment moment) const = 0;
  // The process died at that moment: closes the stores, and forgets any later promise.
  virtual void Die(Moment moment) = 0;
};

struct Tally {
  std::map<std::string, uint64_t> cuts_by_step;
  uint64_t failed_calls = 0;
  uint64_t kills = 0;
  uint64_t restarts_after_cuts = 0;

  uint64_t cuts() const;
  void operator+=(const Tally& other);
};

// One life of one disk. Some calls fail, and now and then the workload goes on from a cut or from a
// killed process, so that faults pile up. No more steps may fail than calls did. The error
// names the seed, the step and the call.
Result<Tally> RunTrial(Workload& workload, uint64_t seed);

}  // namespace lacuna::sim
