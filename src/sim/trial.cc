#include "sim/trial.h"

#include <array>
#include <cerrno>
#include <utility>
#include <vector>

#include "sim/disk.h"

namespace lacuna::sim {
namespace {

constexpr int kSteps = 40;
constexpr uint64_t kFaultyStepPercent = 35;
constexpr uint64_t kDeathPercent = 20;
// In a faulty step. Syncs are few, and their failures are the ones that are hard to get right.
constexpr uint64_t kSyncFailurePercent = 25;
constexpr uint64_t kOtherFailurePercent = 3;
// A subset that is nearly everything finds ordering bugs, and nothing finds missing syncs.
constexpr std::array<uint64_t, 6> kKeepPercents = {0, 30, 60, 90, 97, 100};

using Moment = Workload::Moment;

struct Instant {
  std::string call;
  Tree tree;
  Moment moment = Moment::kDuringStep;
};

class Trial {
 public:
  Trial(Workload& workload, uint64_t seed) : workload_(workload), random_(seed) { Mount({}); }
  Trial(const Trial&) = delete;
  Trial& operator=(const Trial&) = delete;
  ~Trial() { workload_.Die(Moment::kAfterStep); }

  Status Step() {
    std::vector<Instant> instants;
    const Workload::Step step = Record(instants);
    // A failed call may be reported in a later step of the same process, but it excuses only one.
    if (!step.outcome.ok() && --excuses_ < 0) {
      return WithContext(step.kind + " failed on a sound disk", step.outcome.error());
    }
    for (const Instant& instant : instants) {
      Disk cut(Cut(instant.tree));
      ++tally_.cuts_by_step[step.kind];
      if (const Status checked = workload_.Check(cut, instant.moment); !checked.ok()) {
        return WithContext(std::format("{}, cut {}", step.kind, instant.call), checked.error());
      }
    }
    // A process often dies just after a failure, when the page cache is at its most misleading.
    if (random_.Percent(step.outcome.ok() ? kDeathPercent : 2 * kDeathPercent)) {
      Die(random_.Percent(25) ? instants.back() : instants[random_.Below(instants.size())]);
    }
    return {};
  }

  const Tally& tally() const { return tally_; }

 private:
  Workload::Step Record(std::vector<Instant>& instants) {
    const bool faulty = random_.Percent(kFaultyStepPercent);
    // Its own, so that the workload's choices do not depend on how its threads interleave.
    Random faults(random_.Below(UINT64_MAX));
    disk_->Observe([&](const Disk::Call& call) {
      instants.push_back(
          {std::format("before call {} ({} {})", instants.size(), call.verb, call.path.string()),
           call.tree});
      const uint64_t chance = call.verb == "sync" ? kSyncFailurePercent : kOtherFailurePercent;
      if (!faulty || !faults.Percent(chance)) return 0;
      ++tally_.failed_calls;
      ++excuses_;
      return faults.Percent(50) ? EIO : ENOSPC;
    });
    Workload::Step step = workload_.Advance(*disk_, random_);
    disk_->Observe({});
    // Nearly all that a step promises is first put to the test here, so it is cut several ways.
    instants.insert(instants.end(), 3, {"after it", disk_->Snapshot(), Moment::kAfterStep});
    return step;
  }

  Tree Cut(const Tree& tree) {
    return tree.AfterCut(random_, kKeepPercents.at(random_.Below(kKeepPercents.size())));
  }

  void Die(const Instant& instant) {
    workload_.Die(instant.moment);
    excuses_ = 0;
    const bool power_cut = random_.Percent(50);
    ++(power_cut ? tally_.restarts_after_cuts : tally_.kills);
    Mount(power_cut ? Cut(instant.tree) : instant.tree);
  }

  void Mount(Tree tree) {
    disk_ = std::make_unique<Disk>(std::move(tree), random_.Below(UINT64_MAX));
  }

  Workload& workload_;
  Random random_;
  std::unique_ptr<Disk> disk_;
  Tally tally_;
  int64_t excuses_ = 0;
};

}  // namespace

uint64_t Tally::cuts() const {
  uint64_t total = 0;
  for (const auto& [kind, count] : cuts_by_step) total += count;
  return total;
}

void Tally::operator+=(const Tally& other) {
  for (const auto& [kind, count] : other.cuts_by_step) cuts_by_step[kind] += count;
  failed_calls += other.failed_calls;
  kills += other.kills;
  restarts_after_cuts += other.restarts_after_cuts;
}

Result<Tally> RunTrial(Workload& workload, uint64_t seed) {
  Trial trial(workload, seed);
  for (int step = 0; step < kSteps; ++step) {
    if (const Status status = trial.Step(); !status.ok()) {
      return WithContext(std::format("seed {}, step {}", seed, step), status.error());
    }
  }
  return trial.tally();
}

}  // namespace lacuna::sim
