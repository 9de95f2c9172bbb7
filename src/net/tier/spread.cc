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
    // An owner that is merely slow keeps its place, or its copy would have to be moved later.
    std::vector<bool> down;
    down.reserve(roster.addresses.size());
    for (const Address& address : roster.addresses) down.push_back(origins.IsDown(address));
    for (const Digest& digest : blobs) {
      std::vector<size_t> rank = roster.placement.Rank(digest);
      rank.resize(roster.placement.active());
      std::ranges::stable_partition(rank, [&](size_t member) { return !down[member]; });
      blobs_.push_back({.rank = std::move(rank)});
    }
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
        if (blob.asked == blob.rank.size()) return TooFew();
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
    const Deadline patience_end = Sooner(limit_.deadline, origins_.options().overload_patience);
    const bool has_stand_in = roster_.placement.active() > copies_ + failures_.size();
    Outcome outcome;
    for (bool second_chance = !has_stand_in;;) {
      outcome = co_await courier_(origin, indexes, has_stand_in);
      if (outcome.kind == Kind::kBusy && origins_.BusyUntil(origin) < patience_end) {
        co_await SleepUntil(origins_.BusyUntil(origin), limit_.stop);
      } else if (outcome.error.reason != Reason::kClosed || !std::exchange(second_chance, false)) {
        break;
      }
    }
    if (outcome.kind == Kind::kDone) {
      for (const size_t index : indexes) ++blobs_[index].copies;
    } else if (outcome.kind == Kind::kFinal) {
      final_ = std::move(outcome.error);
    } else {
      failed_[member] = true;
      failures_.push_back(std::move(outcome.error));
    }
  }

  Error TooFew() const {
    Error error = Exhausted(failures_);
    const size_t left = roster_.placement.active() - failures_.size();
    if (left == 0) return error;
    if (error.reason == Reason::kOriginsUnreachable) error.reason = Reason::kTooFewOrigins;
    return WithContext(
        std::format("{} copies are needed, and only {} of the origins can take one", copies_, left),
        std::move(error));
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
  if (roster.placement.active() == 0) {
    co_return Fail(Code::kUnavailable, Reason::kTooFewOrigins,
                   "every origin is retiring; add one that takes new copies");
  }
  Spreader spreader(origins, roster, blobs, copies, courier, limit);
  co_return co_await spreader.Run();
}

}  // namespace lacuna::net
