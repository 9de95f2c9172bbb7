#include "origin/upkeep/chores.h"

#include <algorithm>
#include <utility>

namespace lacuna::origin {
namespace {

// What open stages have, and no version needs yet.
BlobSet OnlyStaged(const Inventory& inventory, const std::map<std::string, BlobSet>& stages) {
  BlobSet staged;
  for (const Leases::Stage& stage : inventory.stages) {
    const auto held = stages.find(stage.name);
    if (held == stages.end() || inventory.HasEnded(stage)) continue;
    for (const BlobId& blob : held->second) {
      if (!inventory.needed.blobs.contains(blob)) staged.insert(blob);
    }
  }
  return staged;
}

// The chores of one table.
class Finder {
 public:
  Finder(Core& core, const std::string& table, const Inventory& inventory, const Ailments& ailments,
         Chores& chores)
      : core_(core), table_(table), inventory_(inventory), ailments_(ailments), chores_(chores) {
    for (const BlobStore::Stored& stored : inventory.stored) is_sound_[stored.id] = !stored.damaged;
    for (const net::Member& member : placement_->members()) {
      is_up_.push_back(core.peers().IsUp(member.address));
    }
  }

  void Find(const BlobSet& staged) {
    std::vector<BlobId> in_question;
    for (const BlobSet* wanted : {&inventory_.needed.blobs, &staged}) {
      for (const BlobId& blob : *wanted) {
        const Duty duty = DutyOf(self_, *placement_, blob, ailments_);
        if (duty == Duty::kNone) NoteIfSurplus(blob);
        if (duty != Duty::kNone && (duty != Duty::kOwner || !HasSound(blob))) {
          in_question.push_back(blob);
          continue;
        }
        // A keeper that lacks it takes a census, and so reports less.
        std::vector<size_t> keepers = KeepersOf(*placement_, blob, ailments_);
        std::erase_if(keepers, [&](size_t member) { return !is_up_[member]; });
        NoteProtection(blob, keepers);
      }
    }
    const auto census = core_.copies().Census(table_, in_question, *placement_);
    for (size_t i = 0; i < in_question.size(); ++i) Decide(in_question[i], census[i]);
  }

 private:
  bool HasSound(const BlobId& blob) const {
    const auto copy = is_sound_.find(blob);
    return copy != is_sound_.end() && copy->second;
  }

  bool AreSpread(const std::vector<size_t>& holders) const {
    const net::Domains& domains = placement_->domains();
    if (domains.count() == 0) return true;
    std::set<std::string> addresses;
    for (const size_t member : holders) addresses.insert(placement_->members()[member].address);
    return domains.SurvivesAnyOne(addresses);
  }

  void NoteIfSurplus(const BlobId& blob) {
    // Its owners may follow the table's other history, and not want it.
    if (is_sound_.contains(blob) && inventory_.state.rivals.empty()) {
      chores_.surplus[table_].push_back(blob);
    }
  }

  void NoteProtection(const BlobId& blob, const std::vector<size_t>& holders) {
    if (!inventory_.needed.blobs.contains(blob)) return;
    chores_.fewest_copies = std::min(chores_.fewest_copies.value_or(UINT64_MAX), holders.size());
    if (!AreSpread(holders)) ++chores_.exposed_blobs;
  }

  void Decide(const BlobId& blob, const std::vector<Holding>& holdings) {
    std::vector<size_t> holders;
    for (size_t member = 0; member < holdings.size(); ++member) {
      const bool is_self = placement_->members()[member].address == self_;
      if (is_self ? HasSound(blob) : holdings[member] == Holding::kHolds) holders.push_back(member);
    }
    // What is lost already is reported as that, and must not hide a fall in the rest's protection.
    const bool is_lost =
        holders.empty() &&
        std::cmp_equal(std::ranges::count(holdings, Holding::kLacks) + 1, holdings.size());
    if (!is_lost) NoteProtection(blob, holders);
    const Duty duty = DutyOf(self_, *placement_, blob, ailments_, holdings);
    const size_t copies = std::min(holders.size(), placement_->copies());
    const bool spread = AreSpread(holders);
    const bool is_ours = duty == Duty::kOwner || duty == Duty::kStandIn;
    const bool is_short = copies < placement_->copies() || !spread;
    const bool helps = duty == Duty::kHelper && copies > 0 && is_short;
    if ((is_ours || helps) && !HasSound(blob)) {
      chores_.missing.push_back({copies == 0, copies, spread, duty, table_, blob});
    } else if (!is_ours) {
      NoteIfSurplus(blob);
    }
  }

  Core& core_;
  const std::string& table_;
  const Inventory& inventory_;
  const Ailments& ailments_;
  Chores& chores_;
  const std::string& self_ = core_.peers().self();
  const std::shared_ptr<const net::Placement> placement_ = core_.peers().placement();
  std::unordered_map<BlobId, bool, BlobHash> is_sound_;
  std::vector<bool> is_up_;  // By member.
};

}  // namespace

void FindChores(Core& core, const std::string& table, const Inventory& inventory,
                const std::map<std::string, BlobSet>& stages, const Ailments& ailments,
                Chores& chores) {
  Finder(core, table, inventory, ailments, chores).Find(OnlyStaged(inventory, stages));
}

}  // namespace lacuna::origin
