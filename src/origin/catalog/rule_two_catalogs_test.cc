// The model of rule_model_testing.h has one catalog. This one has two, and no other faults: the
// second starts empty or as a copy of the first, and origins restart onto either in any order.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "origin/catalog/rule.h"

namespace lacuna::origin {
namespace {

struct Node {
  char site = 0;
  size_t catalog = 0;
  bool warm = false;  // It vouches for that catalog.
  bool has_commit = false;
  bool has_moved = false;

  auto operator<=>(const Node&) const = default;
};

struct Etcd {
  bool founded = false;
  bool vouched = false;
  bool has_commit = false;

  auto operator<=>(const Etcd&) const = default;
};

struct World {
  std::vector<Node> origins;
  std::array<Etcd, 2> catalogs;
  bool confirmed = false;

  auto operator<=>(const World&) const = default;
};

// With a bit for each origin.
struct Hearing {
  unsigned heard = 0;
  unsigned warm = 0;
  unsigned elsewhere = 0;
  bool behind = false;
  bool unbroken = false;
  bool has_moved = false;

  auto operator<=>(const Hearing&) const = default;
};

bool Has(unsigned origins, size_t origin) { return ((origins >> origin) & 1U) != 0; }

class TwoCatalogs {
 public:
  enum class Rule : uint8_t { kBlind, kCompares, kRemembersMoves };

  explicit TwoCatalogs(Rule rule) : rule_(rule) {}

  // Whether an origin can come to vouch for a catalog that lacks the confirmed commit.
  // `sites` has a letter for each origin, in order.
  bool FindsAFault(const std::string& sites, bool copied) {
    const size_t origins = sites.size();
    std::vector<Node> nodes;
    for (const char site : sites) {
      roster_.seats[std::to_string(nodes.size())].labels.site = std::string(1, site);
      nodes.push_back({.site = site, .warm = true});
    }
    Reach({nodes, {Etcd{true, true}, Etcd{copied}}});
    while (!unseen_.empty()) {
      const World world = unseen_.back();
      unseen_.pop_back();
      for (size_t self = 0; self < origins; ++self) {
        const Node& node = world.origins[self];
        if (world.confirmed && node.warm && !world.catalogs[node.catalog].has_commit) return true;
        Act(world, self);
      }
    }
    return false;
  }

  bool moved() const { return moved_; }

 private:
  void Reach(World world) {
    std::ranges::sort(world.origins);
    moved_ = moved_ || (world.confirmed && std::ranges::all_of(world.origins, [](const Node& node) {
                          return node == Node{node.site, 1, true, true};
                        }));
    if (seen_.insert(world).second) unseen_.push_back(std::move(world));
  }

  void Act(const World& world, size_t self) {
    const Node& node = world.origins[self];
    for (const size_t catalog : {0, 1}) {
      World restarted = world;
      restarted.origins[self] = {node.site, catalog, false, node.has_commit,
                                 node.has_moved || catalog != node.catalog};
      Reach(restarted);
    }
    if (!node.warm) {
      for (unsigned heard = 0; heard < 1U << world.origins.size(); ++heard) {
        Check(world, self, heard | (1U << self));
      }
      return;
    }
    World to = world;
    if (!world.catalogs[0].has_commit && !world.catalogs[1].has_commit) {
      to.catalogs[node.catalog].has_commit = true;
    }
    to.origins[self].has_commit = node.has_commit || to.catalogs[node.catalog].has_commit;
    std::set<std::string> witnesses;
    for (size_t i = 0; i < to.origins.size(); ++i) {
      if (to.origins[i] == Node{to.origins[i].site, node.catalog, true, true})
        witnesses.insert(std::to_string(i));
    }
    to.confirmed = to.confirmed || CanConfirm(roster_, witnesses);
    Reach(to);
  }

  void Check(World world, size_t self, unsigned heard) {
    Node& node = world.origins[self];
    Etcd& etcd = world.catalogs[node.catalog];
    Hearing hearing{.heard = heard,
                    .unbroken = etcd.vouched,
                    .has_moved = node.has_moved && rule_ == Rule::kRemembersMoves};
    bool has_commit = etcd.has_commit;
    for (size_t i = 0; i < world.origins.size(); ++i) {
      if (!Has(heard, i)) continue;
      const Node& other = world.origins[i];
      has_commit = has_commit || other.has_commit;
      if (other.warm) hearing.warm |= 1U << i;
      if (rule_ != Rule::kBlind && other.catalog != node.catalog) hearing.elsewhere |= 1U << i;
    }
    hearing.behind = !etcd.founded || has_commit != etcd.has_commit;
    if (!MayVouch(hearing)) return;
    etcd = {true, true, has_commit};
    node = {node.site, node.catalog, true, has_commit};
    Reach(world);
  }

  bool MayVouch(const Hearing& hearing) {
    const auto [verdict, is_new] = verdicts_.try_emplace(hearing);
    if (!is_new) return verdict->second;
    Evidence evidence{.roster = roster_,
                      .catalog_behind = hearing.behind,
                      .catalog_unbroken = hearing.unbroken,
                      .has_moved = hearing.has_moved};
    for (size_t i = 0; i < roster_.seats.size(); ++i) {
      if (!Has(hearing.heard, i)) continue;
      const std::string address = std::to_string(i);
      evidence.heard[address] = {address, true, Has(hearing.warm, i) ? roster_ : Roster(),
                                 Has(hearing.elsewhere, i)};
    }
    return verdict->second = Awaited(evidence).empty();
  }

  const Rule rule_;
  Roster roster_;
  std::map<Hearing, bool> verdicts_;
  std::set<World> seen_;
  std::vector<World> unseen_;
  bool moved_ = false;
};

TEST(RuleModelOfTwoCatalogs, FindsThatARollingChangeOfEtcdLeftAnOldHeadToVouchFor) {
  EXPECT_TRUE(TwoCatalogs(TwoCatalogs::Rule::kBlind).FindsAFault("aaaa", /*copied=*/false));
}

TEST(RuleModelOfTwoCatalogs, FindsThatGoingBackToTheFirstMustWaitForEveryone) {
  EXPECT_TRUE(TwoCatalogs(TwoCatalogs::Rule::kCompares).FindsAFault("aaaa", /*copied=*/false));
}

TEST(RuleModelOfTwoCatalogs, NoOrderOfRestartsLeavesAnOldHeadToVouchFor) {
  for (const char* sites : {"aa", "aaa", "aaaa", "aaaaa", "aaab", "aabb"}) {
    for (const bool copied : {false, true}) {
      TwoCatalogs model(TwoCatalogs::Rule::kRemembersMoves);
      EXPECT_FALSE(model.FindsAFault(sites, copied)) << sites << " " << copied;
      EXPECT_TRUE(model.moved());
    }
  }
}

}  // namespace
}  // namespace lacuna::origin
