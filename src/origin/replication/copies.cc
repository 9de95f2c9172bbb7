#include "origin/replication/copies.h"

#include <algorithm>
#include <set>

#include "origin/catalog/messages.h"

namespace lacuna::origin {

// Who is known to hold each blob of one batch.
class Copies::Tally {
 public:
  Tally(Copies& copies, const std::string& table, std::span<const BlobId> blobs)
      : copies_(copies), table_(table), placement_(copies.peers_.placement()) {
    for (const BlobId& blob : blobs) entries_.push_back({blob, placement_->Rank(blob.digest)});
  }

  // Goes down each blob's ranking of active members until it has enough holders.
  void Count(const std::string& fetch_for_stage) {
    for (Entry& entry : entries_) entry.next_rank = 0;
    for (;;) {
      Batches batches;
      for (Entry& entry : entries_) ChooseNext(entry, batches);
      if (batches.empty()) return;
      Ask(batches, fetch_for_stage);
    }
  }

  const net::Placement& placement() const { return *placement_; }

  std::vector<BlobId> Complete() const {
    std::vector<BlobId> complete;
    for (const Entry& entry : entries_) {
      if (entry.instances.size() >= placement_->copies()) complete.push_back(entry.blob);
    }
    return complete;
  }

  Status Verdict() const {
    const auto worst = std::ranges::min_element(
        entries_, {}, [](const Entry& entry) { return entry.instances.size(); });
    const size_t holders = worst->instances.size();
    if (holders >= std::max<size_t>(placement_->copies(), 1)) return {};
    if (failure_ && failure_->code == Code::kNoSpace) return *failure_;
    const std::string blob =
        std::format("{} {} of table {}", worst->blob.kind == BlobKind::kFile ? "file" : "page",
                    worst->blob.digest.Hex(), table_);
    if (holders == 0) {
      return Fail(Code::kMissing, Reason::kBlobsMissing,
                  "no origin that answers has {}, so nothing was committed; publish it again",
                  blob);
    }
    return Fail(Code::kUnavailable, Reason::kTooFewOrigins,
                "{} needs {} copies and only {} can be made, so nothing was committed{}; see "
                "`lacuna cluster status`",
                blob, placement_->copies(), holders,
                failure_ ? " (" + failure_->message + ")" : "");
  }

 private:
  struct Entry {
    BlobId blob;
    std::vector<size_t> ranking;
    size_t next_rank = 0;
    std::set<size_t> members;         // That hold it.
    std::set<std::string> instances;  // The same, with each process once.
  };
  using Batches = std::map<size_t, std::vector<Entry*>>;  // By member.

  const std::string& AddressOf(size_t member) const {
    return placement_->members()[member].address;
  }

  void ChooseNext(Entry& entry, Batches& batches) const {
    size_t expected = entry.instances.size();
    while (expected < placement_->copies() && entry.next_rank < placement_->active()) {
      const size_t member = entry.ranking[entry.next_rank++];
      if (entry.members.contains(member) || !copies_.peers_.IsUp(AddressOf(member))) continue;
      batches[member].push_back(&entry);
      ++expected;
    }
  }

  void Ask(const Batches& batches, const std::string& fetch_for_stage) {
    std::vector<Peers::Question> questions;
    std::vector<size_t> asked;
    for (const auto& [member, entries] : batches) {
      HoldRequest request{table_, {}, fetch_for_stage};
      for (const Entry* entry : entries) request.blobs.push_back(entry->blob);
      if (AddressOf(member) == copies_.peers_.self()) {
        Note(member, entries, copies_.Hold(request));
      } else {
        questions.push_back({AddressOf(member), std::string(kHoldPath), net::ToJson(request)});
        asked.push_back(member);
      }
    }
    const auto answers = copies_.peers_.Ask(
        questions, fetch_for_stage.empty() ? Peers::ForBlobs(entries_.size()) : Peers::Patience());
    for (size_t i = 0; i < asked.size(); ++i) {
      Note(asked[i], batches.at(asked[i]), ParseReply<HoldReply>(answers[i]));
    }
  }

  void Note(size_t member, const std::vector<Entry*>& entries, const Result<HoldReply>& reply) {
    if (!reply) {
      if (!failure_ || failure_->code != Code::kNoSpace) failure_ = reply.error();
      return;
    }
    for (size_t i = 0; i < std::min(entries.size(), reply->present.size()); ++i) {
      if (!reply->present[i]) continue;
      entries[i]->members.insert(member);
      entries[i]->instances.insert(reply->instance);
    }
  }

  Copies& copies_;
  const std::string& table_;
  const std::shared_ptr<const net::Placement> placement_;
  std::vector<Entry> entries_;
  std::optional<Error> failure_;
};

Status Copies::Ensure(const std::string& table, const std::vector<BlobId>& blobs,
                      const std::string& stage) {
  for (const std::span<const BlobId> batch : Batches(blobs, net::kBatchItemsMax)) {
    Tally tally(*this, table, batch);
    tally.Count("");
    if (tally.Verdict()) continue;
    // The publisher may have reached an owner that is back since the last ping.
    if (!peers_.DownFor({}).empty()) peers_.Ping();
    tally.Count(stage);
    if (tally.Verdict()) continue;
    // An origin may be back since the last ping, or have been too busy.
    peers_.Ping();
    tally.Count(stage);
    const Status verdict = tally.Verdict();
    if (verdict) continue;
    return verdict.error().code == Code::kMissing ? fetcher_.UnlessCutOff(verdict.error())
                                                  : verdict;
  }
  return {};
}

std::vector<BlobId> Copies::HeldAbove(const std::string& table, const std::vector<BlobId>& blobs) {
  std::vector<BlobId> held;
  for (const std::span<const BlobId> batch : Batches(blobs, net::kBatchItemsMax)) {
    // If the count gets as far as this origin, it holds its own copy, which spares it.
    Tally tally(*this, table, batch);
    // Origins that retire keep their copies until enough others are active to take them.
    const net::Placement& placement = tally.placement();
    if (placement.active() < std::min(net::kCopies, placement.members().size())) break;
    tally.Count("");
    std::ranges::copy(tally.Complete(), std::back_inserter(held));
  }
  return held;
}

std::vector<std::vector<Holding>> Copies::Census(const std::string& table,
                                                 const std::vector<BlobId>& blobs,
                                                 const net::Placement& placement) {
  const std::vector<net::Member>& members = placement.members();
  std::vector census(blobs.size(), std::vector(members.size(), Holding::kUnknown));
  for (const std::span<const BlobId> batch : Batches(blobs, net::kBatchItemsMax)) {
    const std::string request = net::ToJson(HoldRequest{table, {batch.begin(), batch.end()}});
    std::vector<Peers::Question> questions;
    std::vector<size_t> asked;
    for (size_t member = 0; member < members.size(); ++member) {
      const std::string& address = members[member].address;
      if (address == peers_.self() || !peers_.IsUp(address)) continue;
      questions.push_back({address, std::string(kHoldPath), request});
      asked.push_back(member);
    }
    const auto answers = peers_.Ask(questions, Peers::ForBlobs(batch.size()));
    const auto first = static_cast<size_t>(batch.data() - blobs.data());
    for (size_t i = 0; i < asked.size(); ++i) {
      const Result<HoldReply> reply = ParseReply<HoldReply>(answers[i]);
      if (!reply || reply->present.size() != batch.size()) continue;
      for (size_t j = 0; j < batch.size(); ++j) {
        census[first + j][asked[i]] = reply->present[j] ? Holding::kHolds : Holding::kLacks;
      }
    }
  }
  return census;
}

Result<HoldReply> Copies::Hold(const HoldRequest& request) {
  LACUNA_TRY(format::CheckTableName(request.table));
  std::vector<bool> present = store_.Hold(request.table, request.blobs);
  std::vector<BlobId> absent;
  for (size_t i = 0; i < present.size(); ++i) {
    if (!present[i]) absent.push_back(request.blobs[i]);
  }
  if (!request.fetch_for_stage.empty() && !absent.empty()) {
    LACUNA_TRY(leases_.Add(request.table, request.fetch_for_stage, absent));
    LACUNA_TRY(fetcher_.Pull(request.table, absent, nullptr));
    present = store_.Hold(request.table, request.blobs);
  }
  return HoldReply{peers_.instance(), std::move(present)};
}

}  // namespace lacuna::origin
