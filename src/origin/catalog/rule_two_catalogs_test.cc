// The model of rule_model_testing.h has one catalog. This one has two, and no other faults: the
// second starts empty or as a copy of the first, and origins restart onto either in any order.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <set>

#include "origin/catalog/rule.h"

namespace lacuna::origin {
namespace {

struct Node {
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

class TwoCatalogs {
 public:
  enum class Rule : uint8_t { kBlind, kCompares, kRemembersMoves };

  explicit TwoCatalogs(Rule rule) : rule_(rule) {}

  // Whether an origin can come to vouch for a catalog that lacks the confirmed commit.
  bool FindsAFault(size_t origins, bool copied) {
    Reach({std::vector(origins, Node{0, true}), {Etcd{true, true}, Etcd{copied}}});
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
    moved_ = moved_ || (world.confirmed && world.origins.front() == Node{1, true, true});
    if (seen_.insert(world).second) unseen_.push_back(std::move(world));
  }

  void Act(const World& world, size_t self) {
    const Node& node = world.origins[self];
    for (const size_t catalog : {0, 1}) {
      World restarted = world;
      restarted.origins[self] = {catalog, false, node.has_commit,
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
    const size_t witnesses = std::ranges::count(to.origins, Node{node.catalog, true, true});
    to.confirmed = to.confirmed || witnesses >= WitnessesNeeded(to.origins.size());
    Reach(to);
  }

  void Check(World world, size_t self, unsigned heard) {
    Node& node = world.origins[self];
    Etcd& etcd = world.catalogs[node.catalog];
    Evidence evidence{.catalog_unbroken = etcd.vouched,
                      .has_moved = node.has_moved && rule_ == Rule::kRemembersMoves};
    for (size_t i = 0; i < world.origins.size(); ++i) evidence.roster.seats[std::to_string(i)] = {};
    bool has_commit = etcd.has_commit;
    for (size_t i = 0; i < world.origins.size(); ++i) {
      if (((heard >> i) & 1U) == 0) continue;
      const Node& other = world.origins[i];
      has_commit = has_commit || other.has_commit;
      evidence.heard[std::to_string(i)] = {std::to_string(i), true,
                                           other.warm ? evidence.roster : Roster(),
                                           rule_ != Rule::kBlind && other.catalog != node.catalog};
    }
    evidence.catalog_behind = !etcd.founded || has_commit != etcd.has_commit;
    if (!Awaited(evidence).empty()) return;
    etcd = {true, true, has_commit};
    node = {node.catalog, true, has_commit};
    Reach(world);
  }

  const Rule rule_;
  std::set<World> seen_;
  std::vector<World> unseen_;
  bool moved_ = false;
};

TEST(RuleModelOfTwoCatalogs, FindsThatARollingChangeOfEtcdLeftAnOldHeadToVouchFor) {
  EXPECT_TRUE(TwoCatalogs(TwoCatalogs::Rule::kBlind).FindsAFault(4, /*copied=*/false));
}

TEST(RuleModelOfTwoCatalogs, FindsThatGoingBackToTheFirstMustWaitForEveryone) {
  EXPECT_TRUE(TwoCatalogs(TwoCatalogs::Rule::kCompares).FindsAFault(4, /*copied=*/false));
}

TEST(RuleModelOfTwoCatalogs, NoOrderOfRestartsLeavesAnOldHeadToVouchFor) {
  for (const size_t origins : {2, 3, 4, 5}) {
    for (const bool copied : {false, true}) {
      TwoCatalogs model(TwoCatalogs::Rule::kRemembersMoves);
      EXPECT_FALSE(model.FindsAFault(origins, copied)) << origins << " " << copied;
      EXPECT_TRUE(model.moved());
    }
  }
}

}  // namespace
}  // namespace lacuna::origin
