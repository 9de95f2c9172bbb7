#include "origin/upkeep/protection.h"

#include <algorithm>
#include <format>
#include <map>

#include "base/text.h"
#include "net/address.h"
#include "net/placement.h"
#include "origin/catalog/seating.h"
#include "origin/catalog/voters.h"

namespace lacuna::origin {
namespace {

// "a", "a or b", "a, b or c".
std::string Either(const std::vector<std::string>& items) {
  std::string text;
  for (size_t i = 0; i < items.size(); ++i) {
    text += (i == 0 ? "" : i + 1 == items.size() ? " or " : ", ") + items[i];
  }
  return text;
}

std::string HostOf(const std::string& address) {
  const Result<net::Address> parsed = net::Address::Parse(address);
  return parsed ? parsed->host : address;
}

bool IsUp(const net::CatalogMemberStatus& member) {
  return member.state != "down" && member.state != "refused";
}

class Assessor {
 public:
  explicit Assessor(const Exposure& tier) : tier_(tier) {}

  Protection Run() {
    const uint64_t copies = std::min<uint64_t>(
        {tier_.fewest_copies.value_or(UINT64_MAX), placement_.copies(), Survivors("").size()});
    protection_.origins = copies - std::min<uint64_t>(copies, 1 + tier_.in_doubt);
    const size_t etcd_up = std::ranges::count_if(tier_.catalog, IsUp);
    protection_.etcd_members = etcd_up - std::min(etcd_up, Majority(tier_.catalog.size()));
    if (domains_.count() > 0) {
      AssessDomains();
    } else {
      NoteUnusedLabels();
    }
    const Quorum quorum(tier_.roster);
    if (quorum.voters() != quorum.active() && !quorum.HasMostVotes(Workers(""))) {
      std::vector<std::string> down;
      std::ranges::set_difference(quorum.voters(), Workers(""), std::back_inserter(down));
      remarks_.push_back(std::format("Commits need most of the {} voters; start or forget {}",
                                     quorum.voters().size(), Either(down)));
    }
    if (tier_.in_doubt > 0) remarks_.emplace_back("The origins are still counting their copies");
    protection_.line = Summary();
    for (const std::string& remark : remarks_) protection_.line += " " + remark + ".";
    return protection_;
  }

 private:
  // The members that are up, and not in the domain of that name.
  std::set<std::string> Survivors(const std::string& lost) const {
    std::set<std::string> survivors;
    for (const net::Member& member : placement_.members()) {
      const bool is_lost = !lost.empty() && domains_.NameFor(member.labels) == lost;
      if (!is_lost && !tier_.down.contains(member.address)) survivors.insert(member.address);
    }
    return survivors;
  }

  // Those of them that can take part in a commit.
  std::set<std::string> Workers(const std::string& lost) const {
    std::set<std::string> workers = Survivors(lost);
    for (const std::string& address : tier_.adrift) workers.erase(address);
    return workers;
  }

  // By its own labels, or by those of the origins on its machine. Empty if neither says.
  std::string DomainOf(const net::CatalogMemberStatus& voter) const {
    if (domains_.CanPlace(voter.labels)) return domains_.NameFor(voter.labels);
    std::set<std::string> names;
    for (const net::Member& member : placement_.members()) {
      if (HostOf(member.address) == HostOf(voter.address)) {
        names.insert(domains_.NameFor(member.labels));
      }
    }
    return names.size() == 1 ? *names.begin() : "";
  }

  void AssessDomains() {
    protection_.domain =
        tier_.exposed_blobs == 0 && tier_.in_doubt == 0 && domains_.SurvivesAnyOne(Survivors(""));
    if (tier_.exposed_blobs > 0) {
      remarks_.push_back(std::format("At least {} would be lost with a {}",
                                     Count(tier_.exposed_blobs, "blob"), domains_.noun()));
    }
    const bool commits_go_on = AssessCommits();
    protection_.goes_on = AssessEtcd() && commits_go_on && protection_.domain;
  }

  bool HaveRoom(std::set<std::string> origins) const {
    for (const std::string& address : tier_.full) origins.erase(address);
    return origins.size() >= placement_.copies() && domains_.SurvivesAnyOne(origins);
  }

  bool AssessCommits() {
    const std::set<std::string> up = Workers("");
    std::vector<std::string> needed;
    for (size_t domain = 0; domain < domains_.count(); ++domain) {
      const std::set<std::string> left = Workers(domains_.Name(domain));
      if (left != up && !(CanConfirm(tier_.roster, left) && HaveRoom(left)))
        needed.push_back(domains_.Name(domain));
    }
    if (!CanConfirm(tier_.roster, up)) {
      remarks_.emplace_back("Commits wait until the origins that are down return or are forgotten");
      return false;
    }
    if (needed.empty()) return true;
    remarks_.push_back(std::format(
        "Without {}, commits would wait until it returns or is given up; they go on only if three "
        "origins{} are left, in two {}s",
        Either(needed), tier_.full.empty() ? "" : " with room", domains_.noun()));
    return false;
  }

  bool AssessEtcd() {
    std::map<std::string, size_t> voters;  // That are up, by domain.
    size_t up = 0;
    for (const net::CatalogMemberStatus& member : tier_.catalog) {
      if (!IsUp(member)) continue;
      ++voters[DomainOf(member)];
      ++up;
    }
    const bool are_placed = voters.erase("") == 0;
    std::vector<std::string> needed;
    for (const auto& [name, count] : voters) {
      if (up - count < Majority(tier_.catalog.size())) needed.push_back(name);
    }
    if (!needed.empty()) {
      remarks_.push_back(std::format("Without {}, etcd would stop", Either(needed)));
    }
    // However many members two domains share, one of them has at least half.
    if (domains_.count() == 2 && (!needed.empty() || !are_placed)) {
      remarks_.push_back(std::format("Two {0}s need a third voter, a member of etcd at another {0}",
                                     domains_.noun()));
    }
    if (!are_placed) {
      remarks_.push_back(std::format("etcd is not counted, since some of its members name no {}",
                                     domains_.noun()));
    }
    return needed.empty() && are_placed;
  }

  void NoteUnusedLabels() {
    for (const auto& [label, noun] :
         {std::pair(&net::Labels::site, "site"), std::pair(&net::Labels::rack, "rack")}) {
      const size_t unnamed =
          std::ranges::count_if(placement_.members(), [&](const net::Member& member) {
            return !member.retiring && (member.labels.*label).empty();
          });
      if (unnamed == 0 || unnamed == placement_.active()) continue;
      remarks_.push_back(std::format("No {0} counts yet, for want of the {0} of {1}", noun,
                                     Count(unnamed, "origin")));
    }
  }

  std::string Summary() const {
    std::vector<std::string> losses;
    if (protection_.domain) losses.push_back(std::format("any one {}", domains_.noun()));
    if (protection_.origins > 0) {
      losses.emplace_back(protection_.origins > 1 ? "any two origins" : "any one origin");
    }
    if (protection_.etcd_members > 0)
      losses.push_back(Count(protection_.etcd_members, "etcd member"));
    std::vector<std::string> not_of;
    if (!protection_.domain && domains_.count() > 0)
      not_of.push_back(std::format("a {}", domains_.noun()));
    if (protection_.origins == 0) not_of.emplace_back("an origin");
    if (losses.empty()) return std::format("Would not survive the loss of {}.", Either(not_of));
    return std::format("Would survive the loss of {}{}.", Either(losses),
                       not_of.empty() ? "" : ", but not of " + Either(not_of));
  }

  const Exposure& tier_;
  const net::Placement placement_{MembershipOf(tier_.roster).members};
  const net::Domains& domains_ = placement_.domains();
  Protection protection_;
  std::vector<std::string> remarks_;
};

}  // namespace

Protection ProtectionOf(const Exposure& tier) { return Assessor(tier).Run(); }

bool IsReduced(const Exposure& tier) {
  Exposure well{.roster = tier.roster, .catalog = tier.catalog};
  for (net::CatalogMemberStatus& member : well.catalog) member.state = "ok";
  const Protection now = ProtectionOf(tier);
  const Protection best = ProtectionOf(well);
  return now.origins < best.origins || now.etcd_members < best.etcd_members ||
         (best.domain && !now.domain) || (best.goes_on && !now.goes_on);
}

}  // namespace lacuna::origin
