#include "net/tier/spread.h"

#include <algorithm>
#include <optional>

#include "net/transport/socket.h"

namespace lacuna::net {
namespace {

using Kind = Outcome::Kind;

class Spreader {
 public:
  Spreader(Origins& origins, const Roster& roster, std::span<const Digest> blobs, size_t copies,
           const Courier& courier, const Limit& limit)
      : origins_(origins),
        roster_(roster),
        copies_(copies),
        courier_(courier),
        limit_(limit),
        failed_(roster.addresses.size()) {
    for (const Digest& digest : blobs) blobs_.push_back({WritingOrder(origins, roster, digest)});
  }

  Task<Status> Run() {
    while (!final_) {
      LACUNA_CO_ASSIGN(std::vector<std::vector<size_t>> loads, NextRound());
      std::vector<Task<>> tasks;
      for (size_t member = 0; member < loads.size(); ++member) {
        if (!loads[member].empty()) tasks.push_back(Deliver(member, std::move(loads[member])));
      }
      if (tasks.empty()) co_return Status();
      co_await All(std::move(tasks));
    }
    co_return *final_;
  }

 private:
  struct Blob {
    std::vector<size_t> rank;
    size_t asked = 0;  // How far down the rank it has gone.
    size_t copies = 0;
  };

  // The blobs to send to each member.
  Result<std::vector<std::vector<size_t>>> NextRound() {
    std::vector<std::vector<size_t>> loads(roster_.addresses.size());
    for (size_t index = 0; index < blobs_.size(); ++index) {
      Blob& blob = blobs_[index];
      for (size_t planned = blob.copies; planned < copies_;) {
        if (blob.asked == blob.rank.size()) return TooFew(roster_, copies_, failures_);
        const size_t member = blob.rank[blob.asked++];
        if (failed_[member]) continue;
        loads[member].push_back(index);
        ++planned;
      }
    }
    return loads;
  }

  Task<> Deliver(size_t member, std::vector<size_t> indexes) {
    const Address& origin = roster_.addresses[member];
    const bool has_stand_in = roster_.placement.active() > copies_ + failures_.size();
    const auto attempt = [&] { return courier_(origin, indexes, has_stand_in); };
    Outcome outcome = co_await Insist(origins_, origin, attempt, has_stand_in, limit_);
    if (outcome.kind == Kind::kDone) {
      for (const size_t index : indexes) ++blobs_[index].copies;
    } else if (outcome.kind == Kind::kFinal) {
      final_ = std::move(outcome.error);
    } else {
      failed_[member] = true;
      failures_.push_back(std::move(outcome.error));
    }
  }

  Origins& origins_;
  const Roster& roster_;
  const size_t copies_;
  const Courier& courier_;
  const Limit& limit_;
  std::vector<Blob> blobs_;
  std::vector<bool> failed_;
  std::vector<Error> failures_;
  std::optional<Error> final_;
};

}  // namespace

Task<Status> Spread(Origins& origins, const Roster& roster, std::span<const Digest> blobs,
                    size_t copies, Courier courier, Limit limit) {
  LACUNA_CO_TRY(CheckSomeActive(roster));
  Spreader spreader(origins, roster, blobs, copies, courier, limit);
  co_return co_await spreader.Run();
}

Status CheckSomeActive(const Roster& roster) {
  if (roster.placement.active() > 0) return {};
  return Fail(Code::kUnavailable, Reason::kTooFewOrigins,
              "every origin is retiring; add one that takes new copies");
}

bool IsUp(const Origins& origins, const Roster& roster, size_t member) {
  return !origins.IsDown(roster.addresses[member]) && !roster.IsSilent(member);
}

std::vector<size_t> WritingOrder(const Origins& origins, const Roster& roster, const Digest& blob) {
  std::vector<size_t> rank = roster.placement.Rank(blob);
  rank.resize(roster.placement.active());
  // An owner that was slow to answer keeps its place, or its copy would have to be moved later.
  std::ranges::stable_partition(rank, [&](size_t member) { return IsUp(origins, roster, member); });
  return rank;
}

Task<Outcome> Insist(Origins& origins, Address origin, std::function<Task<Outcome>()> attempt,
                     bool has_stand_in, Limit limit) {
  const Deadline patience_end = Sooner(limit.deadline, origins.options().overload_patience);
  for (bool second_chance = !has_stand_in;;) {
    const Outcome outcome = co_await attempt();
    if (outcome.kind == Kind::kBusy && origins.BusyUntil(origin) < patience_end) {
      co_await SleepUntil(origins.BusyUntil(origin), limit.stop);
    } else if (outcome.error.reason != Reason::kClosed || !std::exchange(second_chance, false)) {
      co_return outcome;
    }
  }
}

Error TooFew(const Roster& roster, size_t copies, const std::vector<Error>& failures) {
  Error error = Exhausted(failures);
  const size_t left = roster.placement.active() - failures.size();
  if (left == 0) return error;
  if (error.reason == Reason::kOriginsUnreachable) error.reason = Reason::kTooFewOrigins;
  return WithContext(
      std::format("{} copies are needed, and only {} of the origins can take one", copies, left),
      std::move(error));
}

}  // namespace lacuna::net
