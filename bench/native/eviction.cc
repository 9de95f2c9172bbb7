// Compares eviction rules on the real mirror, under several kinds of traffic. The half-life of a
// use spans the usual policies: near zero it is LRU, and at the other end it is LFU.
#include <algorithm>
#include <array>
#include <cmath>
#include <iostream>
#include <numeric>
#include <random>

#include "base/parallel.h"
#include "base/scratch_testing.h"
#include "mirror/mirror_testing.h"

namespace lacuna::mirror {
namespace {

// A query reads one item, which is one row group of one file.
constexpr uint32_t kRowGroups = 10;
constexpr uint32_t kColumns = 2;
constexpr uint32_t kRows = 2000;
constexpr size_t kZipfItems = 1000;
constexpr size_t kBudgetItems = 150;
constexpr size_t kSweepItems = 3 * kBudgetItems;
constexpr size_t kQueriesPerRound = 600;
constexpr size_t kRounds = 8;  // After one that only warms the mirror.
constexpr size_t kThreads = 6;

struct Query {
  size_t item = 0;
  bool counts = true;
};
using Trace = std::vector<Query>;

class Zipf {
 public:
  Zipf() : items_(kZipfItems), random_(items_.size()) {
    std::vector<double> weights(kZipfItems);
    for (size_t rank = 0; rank < kZipfItems; ++rank)
      weights[rank] = 1.0 / static_cast<double>(rank + 1);
    ranks_ = {weights.begin(), weights.end()};
    std::iota(items_.begin(), items_.end(), 0);
    Drift();
  }

  void Drift() { std::ranges::shuffle(items_, random_); }
  size_t Next() { return items_[ranks_(random_)]; }

 private:
  std::vector<size_t> items_;
  std::mt19937 random_;
  std::discrete_distribution<size_t> ranks_;
};

// The reads of a sweep are not counted. With drift, other items are popular every other round.
Trace Popular(bool sweeps, bool drifts) {
  Zipf zipf;
  Trace trace;
  for (size_t round = 0; round <= kRounds; ++round) {
    if (drifts && round > 0 && round % 2 == 0) zipf.Drift();
    for (size_t query = 0; query < kQueriesPerRound; ++query)
      trace.push_back({zipf.Next(), round > 0});
    for (size_t i = 0; sweeps && round < kRounds && i < kSweepItems; ++i)
      trace.push_back({kZipfItems + (round * kSweepItems) + i, false});
  }
  return trace;
}

// Each step reads `window` items from its own on, one by one.
Trace Loop(size_t items, size_t window = 1, bool with_zipf = false) {
  Zipf zipf;
  Trace trace;
  for (size_t round = 0; round <= kRounds; ++round) {
    for (size_t step = 0; step < items; ++step) {
      for (size_t i = 0; i < window; ++i) trace.push_back({kZipfItems + step + i, round > 0});
      if (with_zipf) trace.push_back({zipf.Next(), round > 0});
    }
  }
  return trace;
}

// Someone asks for five popular items, three times over.
Trace Sessions() {
  Zipf zipf;
  Trace trace;
  for (size_t session = 0; session < 400; ++session) {
    std::array<size_t, 5> items{};
    for (size_t& item : items) item = zipf.Next();
    for (size_t query = 0; query < 3 * items.size(); ++query)
      trace.push_back({items.at(query % items.size()), session >= 40});
  }
  return trace;
}

// Three loops that each fit the budget take turns, of six laps each.
Trace Turns() {
  constexpr size_t kItems = 130;
  Trace trace;
  for (size_t turn = 0; turn < 7; ++turn) {
    for (size_t query = 0; query < 6 * kItems; ++query)
      trace.push_back({(turn % 3 * kItems) + (query % kItems), turn > 0});
  }
  return trace;
}

struct Rule {
  double half_life = 0;
  bool resists_loops = false;
};
constexpr std::array<Rule, 6> kRules = {{{0.001}, {1}, {4}, {16}, {1000}, {4, true}}};

double HitPercent(std::span<const format::TestFile> files, const Rule& rule, const Trace& trace) {
  constexpr uint64_t kOverheadBytes = 1'000'000;
  const ScratchDirectory scratch;
  Options options{.folder = scratch.path()};
  options.budget_bytes = (kBudgetItems * kColumns * kRows * 8) + kOverheadBytes;
  options.half_life_budgets = rule.half_life;
  options.resists_loops = rule.resists_loops;
  options.tidy_interval = {};
  const auto mirror = Mirror::Open(PosixFileSystem(), options).value();
  double hits = 0;
  for (const auto& [item, counts] : trace) {
    const auto first = static_cast<uint32_t>(item % kRowGroups) * kColumns;
    const Wish wish{&files[item / kRowGroups], {first, first + 1}};
    if (RunQuery(*mirror, "ticks", {&wish, 1}).value().chunks == 0 && counts) ++hits;
  }
  return 100 * hits / static_cast<double>(std::ranges::count(trace, true, &Query::counts));
}

void Compare() {
  std::vector<format::TestFile> files((kZipfItems + (kRounds * kSweepItems)) / kRowGroups);
  for (size_t i = 0; i < files.size(); ++i) {
    files[i] = format::MakeTestFile(
        {kRowGroups, kColumns, kRows, static_cast<int64_t>(i * kRowGroups * kRows), i + 1});
  }
  const std::vector<std::pair<std::string_view, Trace>> traffics = {
      {"Zipf", Popular(false, false)},
      {"Zipf with sweeps", Popular(true, false)},
      {"sweeps and drift", Popular(true, true)},
      {"sessions", Sessions()},
      {"loop of 180", Loop(180)},
      {"loop of 300", Loop(300)},
      {"loop, window of 3", Loop(180, 3)},
      {"loop beside Zipf", Loop(140, 1, true)},
      {"loops in turns", Turns()}};
  std::vector<double> hits(traffics.size() * kRules.size());
  LACUNA_CHECK(ParallelFor(hits.size(), kThreads, [&](size_t i) {
                 hits[i] = HitPercent(files, kRules.at(i % kRules.size()),
                                      traffics[i / kRules.size()].second);
                 return Status();
               }).ok());
  std::cout << std::format("Queries that fetched nothing. * has visitors.\n{:>20}",
                           "half-life in budgets");
  for (const Rule& rule : kRules)
    std::cout << std::format("{:>8}",
                             std::format("{}{}", rule.half_life, rule.resists_loops ? "*" : ""));
  for (size_t i = 0; i < hits.size(); ++i) {
    if (i % kRules.size() == 0)
      std::cout << std::format("\n{:>20}", traffics[i / kRules.size()].first);
    std::cout << std::format("{:>7.1f}%", hits[i]);
  }
  std::cout << '\n';
}

}  // namespace
}  // namespace lacuna::mirror

// NOLINTNEXTLINE(bugprone-exception-escape): an exception should end a benchmark.
int main() { lacuna::mirror::Compare(); }
