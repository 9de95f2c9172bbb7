// Tries every short life of a table that goes on in two ledgers apart, of which one is then lost
// for a while. Only one of the two commits, since they would otherwise have two histories.
#include "origin/catalog/fates.h"

#include <gtest/gtest.h>

#include <format>
#include <functional>
#include <string>
#include <vector>

namespace lacuna::origin {
namespace {

// Such a change raises the revision by one, as in WithSeen().
bool IsOnlySeen(const Retention& from, Retention to) {
  to.seen_through = from.seen_through;
  to.unseen = from.unseen;
  return to == from;
}

// The least revisions of the changes that are lost, and of those after the origin was forgotten.
constexpr uint64_t kLostEra = 100;
constexpr uint64_t kEra = 1'000;

struct Life {
  TableState state;
  std::set<uint64_t> beginnings;  // The versions that followed a drop, and were built on nothing.
  std::string story;
};

bool IsSeen(const Retention& retention, uint64_t number) {
  return number <= retention.seen_through && !retention.unseen.contains(number);
}

// As origin/retention_service.cc changes it.
std::vector<std::pair<const char*, Retention>> Changes(const TableState& state) {
  const uint64_t head = state.head;
  std::vector<std::pair<const char*, Retention>> changes;
  const auto add = [&](const char* what) -> Retention& {
    return changes.emplace_back(what, state.retention).second;
  };
  if (const Drop* const last = state.retention.LastInGrace()) {
    Retention& undone = add("undo");
    std::erase_if(undone.drops, [&](const Drop& drop) { return drop.Hides(last->through); });
    ++undone.undos;
    if (state.retention.Freed(head)) changes.pop_back();
    add("free").EndGraces(0, [&](const Drop& drop) { return drop.through == last->through; });
  }
  if (state.dropped()) return changes;
  add("drop").drops.push_back({head});
  ++add("tag").revision;
  add("keep").kept.insert(head);
  Retention& seen = add("see");
  while (seen.seen_through < head) seen.unseen.insert(++seen.seen_through);
  seen.unseen.erase(head);
  if (head > 1 && !state.retention.Dropped(head - 1) && !state.retention.kept.contains(head - 1)) {
    add("expire").Expire({head - 1});
  }
  return changes;
}

void ForEachFuture(const Life& life, int steps, uint64_t era, bool commits,
                   const std::function<void(const Life&)>& visit) {
  visit(life);
  if (steps == 0) return;
  for (const auto& [what, retention] : Changes(life.state)) {
    Life next = life;
    next.state.retention = retention;
    next.state.retention.revision =
        std::max(retention.revision + 1, IsOnlySeen(life.state.retention, retention) ? 0 : era);
    next.story += std::format(" {}", what);
    ForEachFuture(next, steps - 1, era, commits, visit);
  }
  if (!commits) return;
  Life next = life;
  ++next.state.head;
  if (life.state.dropped()) next.beginnings.insert(next.state.head);
  next.story += " commit";
  ForEachFuture(next, steps - 1, era, commits, visit);
}

// Empty if there is none.
std::string FaultOfJoining(const Life& lost, const Life& later) {
  const TableState& ours = later.state;
  const TableState& theirs = lost.state;
  if (DisputeADrop(ours, theirs) != DisputeADrop(theirs, ours)) return "only one disputes";
  if (DisputeADrop(ours, theirs)) return "";
  const TableState joined{.head = std::max(ours.head, theirs.head),
                          .retention = JoinFates(ours, theirs)};
  const Retention& fates = joined.retention;
  if (JoinFates(theirs, ours) != fates) return "the two do not agree";
  for (const TableState* side : {&ours, &theirs}) {
    if (JoinFates(*side, joined) != fates || DisputeADrop(*side, joined)) return "it does not last";
  }
  const uint64_t shared = std::min(ours.head, theirs.head);
  const Life& longer = theirs.head > shared ? lost : later;
  if (joined.head > shared && fates.Dropped(shared) && !longer.state.retention.Dropped(shared) &&
      !longer.beginnings.contains(shared + 1)) {
    return "a version is built on a dropped one";
  }
  for (uint64_t number = 1; number <= joined.head; ++number) {
    if (IsSeen(fates, number) !=
        (IsSeen(ours.retention, number) || IsSeen(theirs.retention, number))) {
      return "a mark of a publisher is lost or made up";
    }
    const Retention& of_shared = (ours.retention.revision >= kEra ? ours : theirs).retention;
    const Retention& word = number <= shared ? of_shared : longer.state.retention;
    if (fates.Dropped(number) != word.Dropped(number) ||
        fates.Expired(number) != word.Expired(number) ||
        fates.kept.contains(number) != word.kept.contains(number)) {
      return std::format("version {} has another fate", number);
    }
  }
  return "";
}

// The steps that the two share, and then those of each.
class EveryOrderOfFaultsApart : public ::testing::TestWithParam<std::pair<int, int>> {};

TEST_P(EveryOrderOfFaultsApart, UndoesNoDropAndLosesNoMark) {
  const auto [before, apart] = GetParam();
  std::string first_fault;
  ForEachFuture({{.head = 1}}, before, 0, true, [&](Life start) {
    const std::string shared = std::exchange(start.story, "");
    ForEachFuture(start, apart, kLostEra, true, [&](const Life& lost) {
      if (DisputeADrop(start.state, lost.state) ||
          JoinFates(start.state, lost.state) != lost.state.retention) {
        first_fault = std::format("a ledger that is only behind changes{};{}", shared, lost.story);
      }
      ForEachFuture(start, apart, kEra, lost.state.head == start.state.head,
                    [&](const Life& later) {
                      if (!first_fault.empty()) return;
                      const std::string fault = FaultOfJoining(lost, later);
                      if (fault.empty()) return;
                      first_fault = std::format("{}, after{}; lost:{}; later:{}", fault, shared,
                                                lost.story, later.story);
                    });
    });
  });
  EXPECT_EQ(first_fault, "");
}

INSTANTIATE_TEST_SUITE_P(Small, EveryOrderOfFaultsApart, ::testing::Values(std::pair(2, 2)));
// For `make model`.
INSTANTIATE_TEST_SUITE_P(DISABLED_Large, EveryOrderOfFaultsApart,
                         ::testing::Values(std::pair(2, 4), std::pair(4, 3)));

}  // namespace
}  // namespace lacuna::origin
