// Compares eviction policies on the real mirror, under Zipf traffic mixed with sweeps. The policy
// is set by the half-life of a use: near zero it is LRU, and at the other end it is LFU.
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

// A query reads one row group of one file.
constexpr uint32_t kRowGroups = 10;
constexpr uint32_t kColumns = 2;
constexpr uint32_t kRows = 2000;
constexpr size_t kZipfItems = 1000;
constexpr size_t kBudgetItems = 150;
constexpr size_t kSweepItems = 3 * kBudgetItems;
constexpr size_t kQueriesPerRound = 600;
constexpr size_t kRounds = 8;
constexpr size_t kQueriesAfterSweep = 150;

struct Traffic {
  std::string_view name;
  bool sweeps = false;
  bool drifts = false;  // every other round, other items are popular
};
constexpr std::array<Traffic, 3> kTraffics = {
    {{"Zipf"}, {"with sweeps", true}, {"sweeps and drift", true, true}}};
constexpr std::array kHalfLives = {0.001, 0.25, 1.0, 4.0, 16.0, 1000.0};

struct Hits {
  double all = 0;
  double after_sweep = 0;
};

class Replay {
 public:
  Replay(std::span<const format::TestFile> files, double half_life) : files_(files) {
    constexpr uint64_t kOverheadBytes = 1'000'000;
    Options options{.folder = scratch_.path()};
    options.budget_bytes = (kBudgetItems * kColumns * kRows * 8) + kOverheadBytes;
    options.half_life_budgets = half_life;
    options.tidy_interval = {};
    mirror_ = Mirror::Open(PosixFileSystem(), options).value();
  }

  // The first round only warms the mirror. The reads of a sweep are not counted.
  Hits Run(const Traffic& traffic) {
    std::vector<double> weights(kZipfItems);
    for (size_t rank = 0; rank < kZipfItems; ++rank)
      weights[rank] = 1.0 / static_cast<double>(rank + 1);
    std::discrete_distribution<size_t> zipf(weights.begin(), weights.end());
    std::vector<size_t> items(kZipfItems);
    std::iota(items.begin(), items.end(), 0);
    std::mt19937 random(items.size());
    Hits hits;
    for (size_t round = 0; round <= kRounds; ++round) {
      if (round == 0 || (traffic.drifts && round % 2 == 0)) std::ranges::shuffle(items, random);
      for (size_t query = 0; query < kQueriesPerRound; ++query) {
        if (!Hit(items[zipf(random)]) || round == 0) continue;
        hits.all += 100.0 / (kRounds * kQueriesPerRound);
        if (query < kQueriesAfterSweep) hits.after_sweep += 100.0 / (kRounds * kQueriesAfterSweep);
      }
      for (size_t i = 0; traffic.sweeps && round < kRounds && i < kSweepItems; ++i) {
        Hit(kZipfItems + (round * kSweepItems) + i);
      }
    }
    return hits;
  }

 private:
  bool Hit(size_t item) {
    const auto first = static_cast<uint32_t>(item % kRowGroups) * kColumns;
    const Wish wish{&files_[item / kRowGroups], {first, first + 1}};
    return RunQuery(*mirror_, "ticks", {&wish, 1}).value().chunks == 0;
  }

  std::span<const format::TestFile> files_;
  ScratchDirectory scratch_;
  std::unique_ptr<Mirror> mirror_;
};

void Compare() {
  std::vector<format::TestFile> files((kZipfItems + (kRounds * kSweepItems)) / kRowGroups);
  for (size_t i = 0; i < files.size(); ++i) {
    files[i] = format::MakeTestFile(
        {kRowGroups, kColumns, kRows, static_cast<int64_t>(i * kRowGroups * kRows), i + 1});
  }
  std::vector<Hits> hits(kHalfLives.size() * kTraffics.size());
  LACUNA_CHECK(ParallelFor(hits.size(), CoreCount(), [&](size_t i) {
                 hits[i] = Replay(files, kHalfLives.at(i / kTraffics.size()))
                               .Run(kTraffics.at(i % kTraffics.size()));
                 return Status();
               }).ok());
  std::cout << std::format(
      "Queries that fetched nothing: of all (of each round's first {})\n{:>20}", kQueriesAfterSweep,
      "half-life in budgets");
  for (const Traffic& traffic : kTraffics) std::cout << std::format("{:>20}", traffic.name);
  for (size_t i = 0; i < hits.size(); ++i) {
    if (i % kTraffics.size() == 0) {
      std::cout << std::format("\n{:>20}", kHalfLives.at(i / kTraffics.size()));
    }
    std::cout << std::format("{:>11.1f}% ({:.1f}%)", hits[i].all, hits[i].after_sweep);
  }
  std::cout << '\n';
}

}  // namespace
}  // namespace lacuna::mirror

// NOLINTNEXTLINE(bugprone-exception-escape): an exception should end a benchmark.
int main() { lacuna::mirror::Compare(); }
