#include "origin/rendezvous/swarm_contacts.h"

#include <algorithm>
#include <ranges>
#include <unordered_map>
#include <utility>

namespace lacuna::origin {
namespace {

// From the host's own swarm. Later hosts add as many links again, on average.
constexpr size_t kOwnContacts = 10;
// Of those, how many ignore the site, so that the sites stay connected.
constexpr size_t kAnySiteContacts = 2;
// And how many, for chunks, are its latest members.
constexpr size_t kLatestContacts = 4;
// With those from swarms that overlap it.
constexpr size_t kAllContacts = 24;
// How many contacts should want each piece.
constexpr uint32_t kCoverWanted = 3;
// The least connected of a few random members gives a random graph of nearly even degree.
constexpr size_t kCandidates = 3;
constexpr size_t kDrawsMax = 256;

class Chooser {
 public:
  Chooser(Swarm& swarm, const net::Announcement& announcement, std::mt19937_64& random)
      : swarm_(swarm), announcement_(announcement), random_(random) {}

  ContactChoice Choose() && {
    // A starved host's links have failed it, so it needs new ones.
    if (!announcement_.starved) {
      AddLatest();
      ReuseLinks();
    }
    while (contacts_.size() < kOwnContacts && AddOneOf(swarm_)) {
    }
    cover_.assign(announcement_.unsourced.size(), static_cast<uint32_t>(contacts_.size()));
    if (contacts_.size() < kOwnContacts) CoverFromOtherSwarms();
    ContactChoice choice{.contacts = std::move(contacts_)};
    for (const uint32_t count : cover_) choice.covered.push_back(count > 0);
    return choice;
  }

 private:
  bool IsNew(const SwarmMember& member) const {
    return member.contact.host != announcement_.host &&
           member.contact.address != announcement_.address &&
           std::ranges::find(contacts_, member.contact) == contacts_.end();
  }

  bool IsRemote(const SwarmMember& member) const {
    return contacts_.size() + kAnySiteContacts < kOwnContacts && member.site != announcement_.site;
  }

  bool IsHandy(const SwarmMember& member) const {
    return IsNew(member) && !IsRemote(member) && member.neighbours < 2 * kOwnContacts;
  }

  void Add(SwarmMember& member) {
    ++member.neighbours;
    contacts_.push_back(member.contact);
  }

  // In a herd that is spread out, older hosts are busy with each other and these are idle.
  void AddLatest() {
    if (announcement_.metadata) return;
    for (SwarmMember& member :
         swarm_.members | std::views::reverse | std::views::take(kLatestContacts)) {
      if (IsHandy(member)) Add(member);
    }
  }

  // Links from the step before (pages, then footers) have had their handshakes already.
  void ReuseLinks() {
    for (const net::HostId host : announcement_.linked) {
      SwarmMember* member = swarm_.FindMember(host);
      if (contacts_.size() + kAnySiteContacts >= kOwnContacts) return;
      if (member != nullptr && IsHandy(*member)) Add(*member);
    }
  }

  bool AddOneOf(Swarm& swarm) {
    const auto cost = [&](const SwarmMember& m) { return std::pair(IsRemote(m), m.neighbours); };
    const size_t size = swarm.members.size();
    const size_t first = size == 0 ? 0 : random_() % size;
    SwarmMember* best = nullptr;
    for (size_t draw = 0, local = 0; draw < std::min(size, kDrawsMax) && local < kCandidates;
         ++draw) {
      // A small swarm is walked, so that no member is missed.
      SwarmMember& member =
          swarm.members[(size <= 2 * kOwnContacts ? first + draw : random_()) % size];
      if (!IsNew(member)) continue;
      if (!IsRemote(member)) ++local;
      if (best == nullptr || cost(member) < cost(*best)) best = &member;
    }
    if (best != nullptr) Add(*best);
    return best != nullptr;
  }

  // Greedy set cover: takes a member of whichever swarm shares the most pieces that are still
  // short of contacts.
  void CoverFromOtherSwarms() {
    std::unordered_map<Swarm*, std::vector<uint32_t>> overlaps;
    for (uint32_t at = 0; at < cover_.size(); ++at) {
      for (Swarm* other : swarm_.pieces[announcement_.unsourced[at]]->swarms) {
        if (other != nullptr && other != &swarm_) overlaps[other].push_back(at);
      }
    }
    while (contacts_.size() < kAllContacts && !overlaps.empty()) {
      auto best = overlaps.end();
      uint64_t best_gain = 0;
      for (auto overlap = overlaps.begin(); overlap != overlaps.end(); ++overlap) {
        const uint64_t gain = Gain(overlap->second);
        if (gain > best_gain) std::tie(best, best_gain) = std::pair(overlap, gain);
      }
      if (best_gain == 0) return;
      const bool added = AddOneOf(*best->first);
      if (added || HasContactIn(*best->first)) {
        for (const uint32_t at : best->second) ++cover_[at];
      }
      if (!added) overlaps.erase(best);
    }
  }

  // A piece's first contact is worth far more than its third.
  uint64_t Gain(const std::vector<uint32_t>& overlap) const {
    uint64_t gain = 0;
    for (const uint32_t at : overlap) {
      if (cover_[at] < kCoverWanted) gain += uint64_t{1} << (4 * (kCoverWanted - 1 - cover_[at]));
    }
    return gain;
  }

  bool HasContactIn(Swarm& swarm) const {
    return std::ranges::any_of(contacts_, [&](const net::Contact& contact) {
      return swarm.FindMember(contact.host) != nullptr;
    });
  }

  Swarm& swarm_;
  const net::Announcement& announcement_;
  std::mt19937_64& random_;
  std::vector<net::Contact> contacts_;
  std::vector<uint32_t> cover_;
};

}  // namespace

ContactChoice ChooseContacts(Swarm& swarm, const net::Announcement& announcement,
                             std::mt19937_64& random) {
  return Chooser(swarm, announcement, random).Choose();
}

}  // namespace lacuna::origin
