#include "query/order/window_parts.h"

#include <algorithm>
#include <list>
#include <numeric>
#include <utility>

#include "query/query_state.h"

namespace lacuna::query {
namespace {

// The rows that threads are working on may take this share of the query's memory, and those that
// wait for their turn twice as much.
constexpr uint64_t kPartsOfMemory = 5;
// Each takes some 400 bytes until the end.
constexpr uint64_t kMemoryPerPartition = 1024;
// A thread that would wait for another loads a later part, but no farther ahead than this.
constexpr size_t kSpareLoadsMax = 8;

// A run costs as much as the engine's sort of a few rows, and one thread sorts a whole partition.
constexpr size_t kRowsPerRunMin = 10;
constexpr size_t kFewRunsMax = 10'000;
constexpr size_t kShuffledRowsMax = 30'000;
constexpr size_t kSampledPartsMax = 3;

bool IsWorthMerging(const GroupedBlock& rows) {
  return rows.groups.size() <= std::max(kFewRunsMax, rows.block.size() / kRowsPerRunMin) &&
         rows.shuffled_rows <= kShuffledRowsMax;
}

uint64_t PartitionsMax(duck::ClientContext& context) {
  return QueryState::Of(context).options().memory_bytes_max / kMemoryPerPartition;
}

// The most extents of which no two share more than an end.
size_t CountApart(std::vector<Extent> extents) {
  std::ranges::sort(extents, {}, &Extent::last);
  size_t count = 0;
  for (uint32_t reached = 0; const Extent& extent : extents) {
    if (extent.first < reached || extent.last == reached) continue;
    reached = extent.last;
    ++count;
  }
  return count;
}

}  // namespace

bool SampleHasNoRuns(duck::ClientContext& context, const BlockShape& shape, Parts& input) {
  if (!input.repeatable) return false;
  try {
    BlockBuilder builder(context, shape);
    const std::unique_ptr<Parts::Reader> reader = input.NewReader();
    for (size_t part = 0; part < std::min(input.size(), kSampledPartsMax); ++part) {
      reader->Open(part);
      while (duck::DataChunk* rows = reader->Next()) builder.Add(*rows);
      if (builder.size() > 0) return !IsWorthMerging(builder.TakeGrouped());
    }
  } catch (const duck::Exception&) {
    // The plan may end before it needs these rows. If not, it fails in the same way.
    QueryState::Of(context).ThrowIfStopped();
  }
  return false;
}

WindowParts::Loader::Loader(WindowParts& window)
    : window_(window), builder_(window.context_, window.shape_.block) {}

void WindowParts::Loader::Add(uint64_t number, duck::DataChunk& rows) {
  if (!rows_)
    rows_ = std::make_unique<Partitions::Rows>(window_.allocator_, window_.shape_, number);
  rows_->input.Add(rows);
  builder_.Add(rows);
}

std::unique_ptr<Partitions::Rows> WindowParts::Loader::Finish() {
  if (!rows_) return nullptr;
  rows_->grouped = builder_.TakeGrouped();
  // Once the answer has begun, it would be too late to find that the partitions are too many.
  const bool fits =
      rows_->grouped.groups.size() * window_.parts_apart_ <= PartitionsMax(window_.context_);
  if (!fits || !IsWorthMerging(rows_->grouped)) window_.Decide(Stage::kDeclined);
  return std::move(rows_);
}

class WindowParts::OwnReader : public Reader {
 public:
  explicit OwnReader(WindowParts& window) : window_(window), loader_(window) {
    if (window.input_) input_ = window.input_->NewReader();
    out_.Initialize(window.allocator_, window.types_);
  }

  void Open(size_t part) override {
    rows_.reset();
    const size_t needed = window_.loads_needed_[part];
    const size_t spare = std::min(window_.threads_max, kSpareLoadsMax);
    window_.loading_.Reach(needed, std::min(needed + spare, window_.size()),
                           [&](size_t step) { Load(input_ ? window_.loads_[step] : step); });
    if (!window_.held_[part]) return;
    window_.Decide(Stage::kGiving);
    window_.partitions_.Compute(
        *window_.held_[part],
        window_.shape_.looks_ahead || window_.loads_needed_[0] == window_.size());
    rows_ = std::move(window_.held_[part]);
    places_ = Inverse(window_.allocator_, rows_->grouped.arrivals.rows());
    given_ = 0;
  }

  duck::DataChunk* Next() override {
    out_.Reset();
    const size_t count = rows_ ? rows_->input.Next(out_) : 0;
    if (count == 0) return nullptr;
    size_t column = window_.shape_.used.size();
    for (const Column& results : rows_->results) {
      if (places_.rows().empty()) {
        results.Show(given_, count, out_.data[column++]);
      } else {
        results.Gather(places_.rows().subspan(given_, count), out_.data[column++]);
      }
    }
    given_ += count;
    out_.SetCardinality(count);
    return &out_;
  }

 private:
  void Load(size_t part) {
    if (input_) {
      input_->Open(part);
      loader_.Expect(window_.rows_max[part]);
      while (duck::DataChunk* rows = input_->Next()) loader_.Add(part, *rows);
      window_.held_[part] = loader_.Finish();
    }
    if (window_.held_[part]) window_.partitions_.Add(*window_.held_[part]);
  }

  WindowParts& window_;
  Loader loader_;
  std::unique_ptr<Reader> input_;
  std::unique_ptr<Partitions::Rows> rows_;
  RowList places_;
  size_t given_ = 0;
  duck::DataChunk out_;
};

WindowParts::WindowParts(duck::ClientContext& context, const WindowShape& shape,
                         const duck::vector<duck::LogicalType>& types, std::unique_ptr<Parts> input)
    : context_(context),
      allocator_(duck::BufferAllocator::Get(context)),
      shape_(shape),
      types_(types),
      input_(std::move(input)),
      partitions_(allocator_, shape, PartitionsMax(context)) {
  repeatable = false;
  if (!input_) return;
  rows_max = input_->rows_max;
  held_.resize(size());
  PlanLoads();
  FitMemory();
}

void WindowParts::Decide(Stage wanted) {
  if (!shape_.decline) return;
  Stage trying = Stage::kTrying;
  stage_.compare_exchange_strong(trying, wanted);
  if (stage_ == Stage::kDeclined) shape_.decline();
}

// A part needs each that may have a row of one of its partitions which is not after its own.
void WindowParts::PlanLoads() {
  std::vector<std::vector<Extent>> groups;
  for (const ExpressionPtr& group : shape_.block.groups)
    groups.push_back(ExtentsOf(BoundsOf(context_, *input_, *group), {}));
  for (const auto& group : groups) parts_apart_ = std::max(parts_apart_, CountApart(group));
  const duck::BoundOrderByNode& key = shape_.block.order[0];
  const std::vector<Extent> times =
      shape_.looks_ahead ? std::vector<Extent>(size())
                         : ExtentsOf(BoundsOf(context_, *input_, *key.expression), RankingOf(key));
  std::list<uint32_t> later(size());
  std::iota(later.begin(), later.end(), 0);
  later.sort([&](uint32_t one, uint32_t other) { return times[one].first < times[other].first; });
  for (size_t part = 0; part < size(); ++part) {
    QueryState::Of(context_).ThrowIfStopped();
    const auto first_new = static_cast<ptrdiff_t>(loads_.size());
    for (auto other = later.begin();
         other != later.end() && times[*other].first <= times[part].last;) {
      const auto overlaps = [&](const std::vector<Extent>& group) {
        return group[*other].first <= group[part].last && group[part].first <= group[*other].last;
      };
      if (std::ranges::all_of(groups, overlaps)) {
        loads_.push_back(*other);
        other = later.erase(other);
      } else {
        ++other;
      }
    }
    // That is the order in which chunks arrive. But a sieve drops more if it meets the best rows
    // first.
    if (!RankingOf(key).descending) std::sort(loads_.begin() + first_new, loads_.end());
    loads_needed_.push_back(loads_.size());
  }
}

void WindowParts::FitMemory() {
  uint64_t row_bytes = shape_.block.RowBytes() + (2 * sizeof(uint32_t));
  for (size_t column = 0; column < types_.size(); ++column) {
    if (column >= shape_.used.size() || shape_.used[column])
      row_bytes += GuessBytes(types_[column]);
  }
  const uint64_t room =
      QueryState::Of(context_).options().memory_bytes_max / kPartsOfMemory / row_bytes;
  uint64_t held = 0;
  uint64_t largest = 1;
  bool fits = true;
  for (size_t part = 0, loaded = 0; part < size(); ++part) {
    while (loaded < loads_needed_[part]) held += rows_max[loads_[loaded++]];
    held -= rows_max[part];
    fits = fits && held <= 2 * room;
    largest = std::max(largest, rows_max[part]);
  }
  threads_max = std::clamp<uint64_t>(room / largest, 1, input_->threads_max);
  // If memory is to run out, it must do so before the answer begins, while a sort can take over.
  if (!fits && shape_.feeds_answer) loads_needed_.assign(size(), size());
}

void WindowParts::Adopt(std::vector<std::unique_ptr<Partitions::Rows>> all) {
  held_ = std::move(all);
  std::ranges::stable_sort(held_, {}, [](const auto& rows) { return rows->number; });
  for (const auto& rows : held_) rows_max.push_back(rows->grouped.block.size());
  loads_needed_.assign(size(), size());
  threads_max = std::max<size_t>(size(), 1);
}

std::vector<format::Bounds> WindowParts::ColumnBounds(size_t column) const {
  return column < shape_.used.size() ? input_->ColumnBounds(column)
                                     : std::vector<format::Bounds>(size());
}

std::unique_ptr<Parts::Reader> WindowParts::NewReader() {
  return std::make_unique<OwnReader>(*this);
}

}  // namespace lacuna::query
