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
           size_t wanted, const Courier& courier, const Limit& limit)
      : origins_(origins),
        roster_(roster),
        copies_(copies),
        wanted_(wanted),
        courier_(courier),
        limit_(limit),
        failed_(roster.addresses.size()),
        left_(roster.addresses.size()) {
    for (const Digest& digest : blobs) blobs_.push_back({digest});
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
    Digest digest;
    std::vector<size_t> holders;
  };

  // The blobs to send to each member.
  Result<std::vector<std::vector<size_t>>> NextRound() {
    std::vector<std::vector<size_t>> loads(roster_.addresses.size());
    std::vector<bool> fit(loads.size());
    for (size_t member = 0; member < fit.size(); ++member) {
      fit[member] =
          !failed_[member] && !left_[member] && origins_.IsWell(roster_.addresses[member]);
    }
    const auto is_fit = [&](size_t member) -> bool { return fit[member]; };
    for (size_t index = 0; index < blobs_.size(); ++index) {
      const Blob& blob = blobs_[index];
      size_t planned = blob.holders.size();
      if (planned >= wanted_) continue;
      for (const size_t member : WritingOrder(origins_, roster_, blob.digest, is_fit)) {
        if (planned >= (fit[member] ? wanted_ : copies_)) break;
        if (failed_[member] || std::ranges::count(blob.holders, member) > 0) continue;
        loads[member].push_back(index);
        ++planned;
      }
      if (planned < copies_) return TooFew(roster_, copies_, failures_);
    }
    return loads;
  }

  Task<> Deliver(size_t member, std::vector<size_t> indexes) {
    const Address& origin = roster_.addresses[member];
    const bool has_stand_in = roster_.placement.active() > copies_ + failures_.size();
    const auto attempt = [&] { return courier_(origin, indexes, has_stand_in); };
    Outcome outcome = co_await Insist(origins_, origin, attempt, has_stand_in, limit_);
    if (outcome.kind == Kind::kDone) {
      for (const size_t index : indexes) blobs_[index].holders.push_back(member);
    } else if (outcome.kind == Kind::kFinal) {
      final_ = std::move(outcome.error);
    } else if (outcome.left && !left_[member]) {
      left_[member] = true;
    } else {
      failed_[member] = true;
      failures_.push_back(std::move(outcome.error));
    }
  }

  Origins& origins_;
  const Roster& roster_;
  const size_t copies_;
  const size_t wanted_;
  const Courier& courier_;
  const Limit& limit_;
  std::vector<Blob> blobs_;
  std::vector<bool> failed_;
  std::vector<bool> left_;  // They may yet be needed, if others fail.
  std::vector<Error> failures_;
  std::optional<Error> final_;
};

}  // namespace

Task<Status> Spread(Origins& origins, const Roster& roster, std::span<const Digest> blobs,
                    size_t copies, size_t wanted, Courier courier, Limit limit) {
  LACUNA_CO_TRY(CheckSomeActive(roster));
  Spreader spreader(origins, roster, blobs, copies, wanted, courier, limit);
  co_return co_await spreader.Run();
}

Status CheckSomeActive(const Roster& roster) {
  if (roster.placement.active() > 0) return {};
  return Fail(Code::kUnavailable, Reason::kTooFewOrigins,
              "every origin is retiring; add one that takes new copies");
}

std::vector<size_t> WritingOrder(const Origins& origins, const Roster& roster, const Digest& blob,
                                 const Placement::Usable& fit) {
  std::vector<size_t> rank = roster.placement.Rank(blob, fit);
  rank.resize(roster.placement.active());
  std::stable_partition(std::ranges::find_if_not(rank, fit), rank.end(),
                        [&](size_t member) { return !origins.IsDown(roster.addresses[member]); });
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
