#include "origin/upkeep/holders.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "origin/catalog/messages.h"
#include "origin/replication/duty.h"

namespace lacuna::origin {
namespace {

constexpr int64_t kMissesMax = 256;
constexpr int64_t kMissesPerFindAndMember = 2;

}  // namespace

class HolderSearch::Round {
 public:
  using Questions = std::map<size_t, std::vector<size_t>>;  // Places of blobs, by member.

  Round(HolderSearch& search, const std::string& table, std::span<const BlobId> blobs,
        const std::vector<bool>& is_here, const net::Placement& placement)
      : search_(search),
        table_(table),
        blobs_(blobs),
        placement_(placement),
        copies_(is_here.begin(), is_here.end()) {
    std::vector<Holding> presumed;
    for (const net::Member& member : placement.members()) {
      is_up_.push_back(search.peers_.IsUp(member.address));
      const bool can_ask = is_up_.back() && member.address != search.peers_.self();
      presumed.push_back(can_ask ? Holding::kLacks : Holding::kUnknown);
    }
    holdings_.assign(blobs.size(), presumed);
    was_asked_.assign(blobs.size(), std::vector<bool>(presumed.size()));
  }

  // One more than the owners, since that is where a copy is when an owner is new or was away. In a
  // tier with domains, those that would own it without this origin may be others again.
  void AskLikely(const Ailments& ailments) {
    Questions questions;
    const auto is_up = [&](size_t member) -> bool { return is_up_[member]; };
    const auto is_other = [&](size_t member) {
      return is_up_[member] && placement_.members()[member].address != search_.peers_.self();
    };
    for (size_t blob = 0; blob < blobs_.size(); ++blob) {
      const size_t owners = placement_.copies(blobs_[blob].kind);
      std::set<size_t> likely;
      const auto add = [&](const std::vector<size_t>& members, size_t most) {
        for (const size_t member : members | std::views::take(most)) likely.insert(member);
      };
      add(placement_.Rank(blobs_[blob].digest, is_up), owners + 1);
      if (placement_.domains().count() > 0)
        add(placement_.Rank(blobs_[blob].digest, is_other), owners);
      add(NearHelpersOf(placement_, blobs_[blob], ailments), owners);
      for (const size_t member : likely) {
        if (IsOpen(blob, member)) questions[member].push_back(blob);
      }
    }
    Ask(questions);
  }

  // Returns false once there is nothing left to ask.
  bool AskUnlikely() {
    Questions questions;
    for (size_t member = 0; member < is_up_.size(); ++member) {
      int64_t& misses = MissesOf(member);
      for (size_t blob = 0; blob < blobs_.size(); ++blob) {
        if (copies_[blob] >= placement_.copies() || !IsOpen(blob, member)) continue;
        if (copies_[blob] > 0 && misses >= kMissesMax) continue;
        misses = std::min(misses + 1, kMissesMax);
        questions[member].push_back(blob);
      }
    }
    for (const auto& [member, found] : Ask(questions)) {
      MissesOf(member) -= found * kMissesPerFindAndMember * std::ssize(is_up_);
    }
    return !questions.empty();
  }

  std::vector<std::vector<Holding>> TakeHoldings() { return std::move(holdings_); }

 private:
  int64_t& MissesOf(size_t member) { return search_.misses_[placement_.members()[member].address]; }

  bool IsOpen(size_t blob, size_t member) const {
    return holdings_[blob][member] == Holding::kLacks && !was_asked_[blob][member];
  }

  // Returns how many each member has.
  std::map<size_t, int64_t> Ask(const Questions& questions) {
    std::vector<Peers::Question> calls;
    for (const auto& [member, blobs] : questions) {
      HoldRequest request{.table = table_, .examines = true, .lists_untold = true};
      for (const size_t blob : blobs) request.blobs.push_back(blobs_[blob]);
      calls.push_back(
          {placement_.members()[member].address, std::string(kHoldPath), net::ToJson(request)});
    }
    const auto answers = search_.peers_.Ask(calls, Peers::ForBlobs(blobs_.size()));
    auto answer = answers.begin();
    std::map<size_t, int64_t> found;
    for (const auto& [member, blobs] : questions) {
      const Result<HoldReply> reply = ParseReply<HoldReply>(*answer++);
      if (!reply || reply->present.size() != blobs.size()) {
        for (std::vector<Holding>& holdings : holdings_) {
          if (holdings[member] == Holding::kLacks) holdings[member] = Holding::kUnknown;
        }
        continue;
      }
      for (size_t i = 0; i < blobs.size(); ++i) {
        was_asked_[blobs[i]][member] = true;
        if (reply->untold.contains(i)) holdings_[blobs[i]][member] = Holding::kUnknown;
        if (!reply->present[i]) continue;
        holdings_[blobs[i]][member] = Holding::kHolds;
        ++copies_[blobs[i]];
        ++found[member];
      }
    }
    return found;
  }

  HolderSearch& search_;
  const std::string& table_;
  const std::span<const BlobId> blobs_;
  const net::Placement& placement_;
  std::vector<bool> is_up_;     // By member.
  std::vector<size_t> copies_;  // By blob, as are the next two, and then by member.
  std::vector<std::vector<Holding>> holdings_;
  std::vector<std::vector<bool>> was_asked_;
};

std::vector<std::vector<Holding>> HolderSearch::Find(const std::string& table,
                                                     std::span<const BlobId> blobs,
                                                     const std::vector<bool>& is_here,
                                                     const net::Placement& placement,
                                                     const Ailments& ailments) {
  Round round(*this, table, blobs, is_here, placement);
  round.AskLikely(ailments);
  while (round.AskUnlikely()) {
  }
  return round.TakeHoldings();
}

}  // namespace lacuna::origin
