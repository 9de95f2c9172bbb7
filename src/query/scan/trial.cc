#include "query/scan/trial.h"

#include <algorithm>
#include <atomic>
#include <exception>
#include <map>
#include <optional>
#include <unordered_map>
#include <utility>

#include "base/mutex.h"
#include "query/scan/examine.h"
#include "query/scan/scan_plan.h"
#include "query/scan/wave_queue.h"

namespace lacuna::query {
namespace {

// The sample is a quarter, so that the rest keeps the link busy while the next fill is started.
constexpr size_t kRowGroupsPerSample = 4;
constexpr size_t kSampleMin = 4;
constexpr size_t kSampleMax = 128;
constexpr size_t kSampledPerMissMax = 8;

class Trial {
 public:
  Trial(duck::ClientContext& context, const ScanShape& shape, const RowTests& tests,
        std::vector<RowGroup*> row_groups, Patience patience)
      : context_(context),
        query_(QueryState::Of(context)),
        tests_(tests),
        shape_(ShapeForTests(shape, tests)),
        row_groups_(std::move(row_groups)),
        sample_(
            patience == Patience::kTestAll
                ? SIZE_MAX
                : std::clamp(row_groups_.size() / kRowGroupsPerSample, kSampleMin, kSampleMax)) {
    // Chunks come roughly in the order asked, and the sample should be from all over the table.
    std::ranges::stable_sort(row_groups_, {},
                             [](const RowGroup* one) { return one->file->footer->id().Prefix(); });
  }

  void Run() {
    std::vector<RowGroup> copies;
    for (const RowGroup* row_group : row_groups_) {
      places_[row_group->first_row] = copies.size();
      copies.push_back(*row_group);
    }
    const auto misses = query_.known_misses ? query_.known_misses(context_, shape_) : nullptr;
    known_ = misses ? misses->Find(copies) : std::vector<bool>(copies.size());
    if (query_.mode == Mode::kExplain)
      query_.Check(query_.source().Explain(ListNeeds(shape_, copies)));
    WaveQueue waves(query_, shape_);
    waves.Add(std::move(copies));
    while (Pays() && !waves.empty()) {
      const std::shared_ptr<const Wave> wave = waves.Next();
      waves.DoChores();
      Test(wave);
      if (query_.series_fill_bytes() == 0) HandOver(*wave);
    }
    if (query_.series_fill_bytes() > 0) query_.FinishFills();
    for (size_t place = 0; misses && place < known_.size(); ++place) {
      if (row_groups_[place]->ruled_out && !known_[place]) misses->Keep(place);
    }
  }

 private:
  bool Pays() const { return !given_up_; }

  void Test(std::shared_ptr<const Wave> wave) {
    const ScanPlan plan{.any_order = true, .wave = std::move(wave)};
    RowGroupFeed feed(context_, shape_, plan);
    Mutex turn;  // So that only one thread is still waiting for a chunk when it gives up.
    const auto next = [&] {
      const MutexLock lock(turn);
      return Pays() ? feed.Next() : std::nullopt;
    };
    const size_t begun = judged_;
    RunBesideEngine(context_, feed.threads(), [&] {
      std::optional<RowTester> tester;
      while (const auto task = next()) {
        const size_t place = places_.at(task->row_group.first_row);
        const bool miss = known_[place] || !MayHaveMatch(tester, *task);
        row_groups_[place]->ruled_out = miss;
        // A match is found sooner than a miss, so the sample is the first to begin, not to end.
        if (begun + task->sequence >= sample_) continue;
        missed_ += miss ? 1 : 0;
        if (++judged_ == sample_) given_up_ = missed_ * kSampledPerMissMax <= sample_;
      }
    });
  }

  bool MayHaveMatch(std::optional<RowTester>& tester, const RowGroupFeed::Task& task) {
    try {
      if (!tester) tester.emplace(context_, shape_, tests_);
      return tester->MayHaveMatch(task.row_group, task.fill);
    } catch (const duck::Exception&) {
      // The plan may never bring that row to that test. If it does, it fails in the same way.
      query_.ThrowIfStopped();
      tester.reset();
      return true;
    }
  }

  void HandOver(const Wave& wave) {
    std::map<std::vector<size_t>, std::shared_ptr<const std::vector<size_t>>> shared;
    for (const RowGroup& fetched : wave.row_groups) {
      RowGroup& row_group = *row_groups_[places_.at(fetched.first_row)];
      if (row_group.ruled_out) continue;
      std::vector<size_t> slots;
      for (size_t slot = 0; slot < shape_.slots.size(); ++slot) {
        if (shape_.Decodes(fetched, slot) && !fetched.EarlyFillOf(slot)) slots.push_back(slot);
      }
      auto& same = shared[slots];
      if (!same) same = std::make_shared<std::vector<size_t>>(std::move(slots));
      row_group.early_fills.push_back({wave.fill, fetched.fill_file, same});
    }
  }

  duck::ClientContext& context_;
  QueryState& query_;
  const RowTests& tests_;
  const ScanShape shape_;
  std::vector<RowGroup*> row_groups_;
  std::unordered_map<uint64_t, size_t> places_;  // by first row
  std::vector<bool> known_;                      // to have no match
  const size_t sample_;
  std::atomic<size_t> judged_ = 0;  // of the sample
  std::atomic<size_t> missed_ = 0;
  std::atomic<bool> given_up_ = false;
};

}  // namespace

void RunTrial(duck::ClientContext& context, const ScanShape& shape, const RowTests& tests,
              std::vector<RowGroup*> row_groups, Patience patience) {
  Trial(context, shape, tests, std::move(row_groups), patience).Run();
}

}  // namespace lacuna::query
