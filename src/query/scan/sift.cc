#include "query/scan/sift.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <unordered_map>
#include <utility>
#include <vector>

#include "query/scan/bloom_search.h"
#include "query/scan/braids.h"
#include "query/scan/row_tests.h"
#include "query/scan/trial.h"
#include "query/scan/wave.h"

namespace lacuna::query {
namespace {

// A fill for a trial costs a round trip and a sync. So it must be able to spare this much, and this
// part of all that the scan lacks.
constexpr uint64_t kSparedBytesMin = 4'000'000;
constexpr uint64_t kLackingPerSparedByteMax = 4;
constexpr uint64_t kLikelySparedBytesMin = 500'000;
// Where bounds have left fewer, those are mostly the ends of a range, and have matches.
constexpr size_t kDoubtfulRowGroupsMin = 3;
// The first trial takes the cheapest tests, up to this part of what is lacking. The second takes
// all.
constexpr uint64_t kLackingPerFirstByte = 16;
// A fill that starts beside another may have to open connections. From far away, that takes longer
// than waiting for a smaller trial to end.
constexpr uint64_t kOverlappedBytesMin = 32'000'000;

bool IsInDoubt(const RowGroup& row_group) {
  return row_group.file && !row_group.all_match && !row_group.ruled_out;
}

uint64_t BytesOf(const ScanShape& shape, const RowGroup& row_group) {
  std::vector<uint32_t> chunks;
  shape.AppendChunks(row_group, chunks);
  uint64_t bytes = 0;
  for (const uint32_t chunk : chunks) bytes += row_group.file->footer->chunk_range(chunk).length;
  return bytes;
}

class Sifter {
 public:
  Sifter(duck::ClientContext& context, const ScanShape& shape, std::span<RowGroup> row_groups,
         Matches matches)
      : context_(context),
        query_(QueryState::Of(context)),
        shape_(shape),
        all_(row_groups),
        matches_(matches) {}

  bool Run() {
    FindLacking();
    if (open_.empty()) return true;
    tests_ = TestsOf(context_, shape_);
    DropLikelyMatches();
    if (open_.empty()) return true;
    decoded_.emplace(shape_).fetches_proven_filters = false;
    for (const RowGroup& row_group : all_) {
      if (row_group.file) ++listed_[row_group.file.get()];
    }
    TryHeldColumns();
    // An added condition must not need its filters where the held ones of another would do.
    if (std::ranges::count_if(tests_, [](const RowTest& one) { return bool(one.keys); }) > 1) {
      for (const RowTest& test : tests_) TryBlooms(test, Pieces::kIfHeld);
    }
    for (const RowTest& test : tests_) TryBlooms(test, Pieces::kFetched);
    std::erase_if(open_, [&](const RowGroup* one) { return IsOnlyPlaceForValue(*one); });
    if (matches_ == Matches::kRare || open_.size() >= kDoubtfulRowGroupsMin) TryFetchedColumns();
    return settled_;
  }

 private:
  void FindLacking() {
    std::vector<RowGroup> asked;
    for (RowGroup& row_group : all_ | std::views::filter(IsInDoubt)) {
      open_.push_back(&row_group);
      asked.push_back(row_group);
    }
    const std::vector<format::FileChunks> needs = ListNeeds(shape_, asked);
    if (!needs.empty()) {
      auto lacking = query_.Take(query_.source().Lacking(needs));
      for (size_t i = 0; i < needs.size(); ++i) {
        if (!lacking[i].empty()) lacking_[needs[i].footer->id()] = std::move(lacking[i]);
      }
    }
    std::erase_if(open_, [&](const RowGroup* one) { return Lacking(shape_, *one) == 0; });
  }

  // The bytes that `shape` would fetch for it, beyond the trials so far.
  uint64_t Lacking(const ScanShape& shape, const RowGroup& row_group) const {
    const format::Footer& footer = *row_group.file->footer;
    const auto lacking = lacking_.find(footer.id());
    if (lacking == lacking_.end()) return 0;
    std::vector<uint32_t> chunks;
    shape.AppendChunks(row_group, chunks);
    uint64_t bytes = 0;
    for (const uint32_t chunk : chunks) {
      if (std::ranges::binary_search(lacking->second, chunk))
        bytes += footer.chunk_range(chunk).length;
    }
    return bytes;
  }

  uint64_t Lacking(const ScanShape& shape) const {
    uint64_t bytes = 0;
    for (const RowGroup* row_group : open_) bytes += Lacking(shape, *row_group);
    return bytes;
  }

  void DropLikelyMatches() {
    std::vector<RowGroup> copies;
    copies.reserve(open_.size());
    for (const RowGroup* row_group : open_) copies.push_back(*row_group);
    const std::vector<bool> likely = PassAtAnEnd(context_, shape_, tests_, copies);
    for (size_t i = 0; i < likely.size(); ++i) {
      if (likely[i]) open_[i] = nullptr;
    }
    std::erase(open_, nullptr);
  }

  // As in a file that is sorted by symbol: its value set has the text, and bounds left one place.
  bool IsOnlyPlaceForValue(const RowGroup& row_group) const {
    if (listed_.at(row_group.file.get()) > 1) return false;
    const auto is_open = [&](const RowTest& test) { return test.IsOpenIn(row_group); };
    if (std::ranges::count_if(tests_, is_open) != 1) return false;
    const RowTest& test = *std::ranges::find_if(tests_, is_open);
    const Slot& slot = shape_.slots[test.slots.front()];
    return test.keys && !slot.file_names &&
           !row_group.file->node.BoundsOf(*slot.column).value_set.empty();
  }

  void DropRuledOut() {
    std::erase_if(open_, [](const RowGroup* one) { return one->ruled_out; });
  }

  void TryHeldColumns() {
    std::vector<ScanShape> shapes;
    shapes.reserve(tests_.size());
    for (const RowTest& test : tests_) shapes.push_back(ShapeForTests(shape_, {&test}));
    std::map<RowTests, std::vector<RowGroup*>> trials;
    // A trial may stop early only if each match means a fetch, which a repeated query never needs.
    Patience patience = Patience::kWhileItPays;
    for (RowGroup* row_group : open_) {
      RowTests held;
      for (size_t i = 0; i < tests_.size(); ++i) {
        const RowTest& test = tests_[i];
        if (test.IsOpenIn(*row_group) && Lacking(shapes[i], *row_group) == 0) held.push_back(&test);
        if (HasBloomsFor(shape_, test, *row_group->file)) patience = Patience::kTestAll;
      }
      if (held.empty()) continue;
      if (Lacking(*decoded_, *row_group) == 0) patience = Patience::kTestAll;
      trials[held].push_back(row_group);
    }
    for (auto& [tests, row_groups] : trials) {
      RunTrial(context_, shape_, tests, row_groups, patience);
    }
    // Those that have passed every test are no longer in doubt.
    const ScanShape tested = ShapeForTests(shape_, AllTests());
    std::erase_if(open_, [&](const RowGroup* one) { return Lacking(tested, *one) == 0; });
  }

  // Whether a file is searched depends on what is held only in that a held column needs no search.
  void TryBlooms(const RowTest& test, Pieces pieces) {
    if (!test.keys) return;
    const ScanShape tested = ShapeForTests(shape_, {&test});
    std::vector<RowGroup*> searched;
    std::ranges::copy_if(open_, std::back_inserter(searched), [&](const RowGroup* one) {
      return HasBloomsFor(shape_, test, *one->file) && Lacking(tested, *one) > 0;
    });
    if (searched.empty()) return;
    settled_ &= SearchBlooms(query_, shape_, test, searched, pieces);
    matches_ = Matches::kRare;
    DropRuledOut();
  }

  RowTests AllTests() const {
    RowTests all;
    for (const RowTest& test : tests_) all.push_back(&test);
    return all;
  }

  uint64_t CostOf(const RowTests& tests) const { return Lacking(ShapeForTests(shape_, tests)); }

  RowTests CheapestTests() const {
    std::multimap<uint64_t, const RowTest*> by_cost;
    for (const RowTest& test : tests_) by_cost.emplace(CostOf({&test}), &test);
    const uint64_t cost_max = Lacking(*decoded_) / kLackingPerFirstByte;
    RowTests chosen;
    uint64_t cost = 0;
    for (const RowTest* test : by_cost | std::views::values) {
      chosen.push_back(test);
      const uint64_t more = CostOf(chosen);
      if (cost > 0 && more > std::max(cost, cost_max)) {
        chosen.pop_back();
      } else {
        cost = more;
      }
    }
    return chosen;
  }

  void TryFetchedColumns() {
    const uint64_t bytes_min = matches_ == Matches::kRare ? kLikelySparedBytesMin : kSparedBytesMin;
    if (Lacking(*decoded_) < bytes_min) return;
    const uint64_t total = query_.Take(query_.source().MissingBytes(ListNeeds(*decoded_, all_)));
    const uint64_t spared_min = std::max(bytes_min, total / kLackingPerSparedByteMax);
    for (const RowTests& tests : {CheapestTests(), AllTests()}) {
      const uint64_t cost = CostOf(tests);
      if (cost == 0 || Lacking(*decoded_) < cost + spared_min) return;
      if (query_.mode == Mode::kExplain) {
        settled_ = false;
        return;
      }
      RunTrial(context_, shape_, tests, open_,
               cost < kOverlappedBytesMin ? Patience::kTestAll : Patience::kWhileItPays);
      DropRuledOut();
    }
  }

  duck::ClientContext& context_;
  QueryState& query_;
  const ScanShape& shape_;
  const std::span<RowGroup> all_;
  Matches matches_;
  std::optional<ScanShape> decoded_;  // fetches only what it decodes
  std::vector<RowTest> tests_;
  std::vector<RowGroup*> open_;  // still in doubt, and lacking some chunk
  std::unordered_map<Digest, std::vector<uint32_t>> lacking_;  // by file, as it was at the start
  std::unordered_map<const ScanFile*, size_t> listed_;         // how many of its row groups
  bool settled_ = true;
};

}  // namespace

bool Sift(duck::ClientContext& context, const ScanShape& shape, std::span<RowGroup> row_groups,
          Matches matches) {
  if (std::ranges::all_of(row_groups, [](const RowGroup& one) { return one.strands.empty(); }))
    return Sifter(context, shape, row_groups, matches).Run();
  std::vector<RowGroup> all = Unbraided(row_groups);
  const bool settled = Sifter(context, shape, all, matches).Run();
  for (auto sifted = all.begin(); RowGroup& unit : row_groups) {
    for (RowGroup& stored : unit.stored()) stored = std::move(*sifted++);
  }
  return settled;
}

std::vector<format::FileChunks> ListLeastNeeds(duck::ClientContext& context, const ScanShape& shape,
                                               std::span<const RowGroup> row_groups) {
  const std::vector<RowTest> tests = TestsOf(context, shape);
  std::vector<RowGroup> listed = Unbraided(row_groups);
  std::erase_if(listed, [](const RowGroup& one) { return one.file == nullptr; });
  const std::vector<bool> likely = PassAtAnEnd(context, shape, tests, listed);
  std::vector<RowGroup> whole;
  std::vector<RowGroup> tried;
  for (size_t i = 0; i < listed.size(); ++i) {
    const auto searches = [&](const RowTest& test) {
      return HasBloomsFor(shape, test, *listed[i].file);
    };
    if (likely[i] || !IsInDoubt(listed[i])) {
      whole.push_back(listed[i]);
    } else if (std::ranges::none_of(tests, searches)) {
      tried.push_back(listed[i]);
    }
  }
  ScanShape cheapest = shape;
  uint64_t least = UINT64_MAX;
  for (const RowTest& test : tests) {
    ScanShape tested = ShapeForTests(shape, {&test});
    uint64_t bytes = 0;
    // A filter that the bounds prove rules nothing out.
    for (const RowGroup& one : tried) bytes += BytesOf(test.IsOpenIn(one) ? tested : shape, one);
    if (bytes < least) cheapest = std::move(tested);
    least = std::min(least, bytes);
  }
  return ListNeeds({{{&shape, whole}, {&cheapest, tried}}});
}

}  // namespace lacuna::query
