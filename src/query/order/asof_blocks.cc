#include "query/order/asof_blocks.h"

#include <algorithm>
#include <utility>

#include "query/query_state.h"
#include "query/types/bound_values.h"

namespace lacuna::query {
namespace {

constexpr uint64_t kPartsOfMemory = 6;
// On average. More means that the two sides are in different orders, and are better sorted.
constexpr int64_t kReadingsPerPartMax = 16;

int64_t TimeAt(const std::optional<format::Value>& bound, const duck::LogicalType& type,
               int64_t unbounded) {
  if (!bound) return unbounded;
  return static_cast<int64_t>(std::clamp<format::Int128>(
      std::get<format::Int128>(*bound) / ScaleOf(type), INT64_MIN, INT64_MAX));
}

uint64_t BytesOf(const AsofBlocks::Loaded& loaded) {
  return loaded.block.bytes() + (loaded.runs.size() * sizeof(AsofBlocks::Loaded::Run));
}

}  // namespace

bool AsofBlocks::Part::MayHave(uint32_t key, std::span<const Rank> values) const {
  if (was_read_) return key - first_key_ < has_key_.size() && has_key_[key - first_key_];
  const Ranking precedes;
  for (size_t i = 0; i < values.size(); ++i) {
    if (precedes(values[i], key_ranges_[i].first) || precedes(key_ranges_[i].second, values[i]))
      return false;
  }
  return true;
}

AsofBlocks::AsofBlocks(duck::ClientContext& context, const BlockShape& shape,
                       std::unique_ptr<Parts> input, bool looks_ahead)
    : input_(std::move(input)),
      bytes_max_(QueryState::Of(context).options().memory_bytes_max / kPartsOfMemory),
      keys_(duck::BufferAllocator::Get(context)) {
  const duck::Expression& time = *shape.order[0].expression;
  const std::vector<format::Bounds> times = BoundsOf(context, *input_, time);
  for (uint32_t number = 0; number < times.size(); ++number) {
    if (!times[number].may_have_value) continue;
    Part& part = *parts_.emplace_back(std::make_unique<Part>());
    const int64_t low = TimeAt(times[number].min, time.return_type, INT64_MIN);
    const int64_t high = TimeAt(times[number].max, time.return_type, INT64_MAX);
    part.number = number;
    part.first = looks_ahead ? ~high : low;
    part.last = looks_ahead ? ~low : high;
  }
  for (const ExpressionPtr& key : shape.groups) {
    const std::vector<format::Bounds> bounds = BoundsOf(context, *input_, *key);
    for (const auto& part : parts_)
      part->key_ranges_.emplace_back(Ranking().FirstIn(bounds[part->number]),
                                     Ranking().LastIn(bounds[part->number]));
  }
  std::ranges::stable_sort(parts_, std::greater(), [](const auto& part) { return part->last; });
  for (int64_t first = INT64_MAX; const auto& part : parts_)
    part->first_so_far = first = std::min(first, part->first);
}

std::vector<uint32_t> AsofBlocks::Number(std::span<const std::string> keys) {
  std::vector<uint32_t> numbers;
  numbers.reserve(keys.size());
  const MutexLock lock(keys_mutex_);
  for (const std::string& key : keys) numbers.push_back(keys_.Add(key));
  return numbers;
}

std::shared_ptr<const AsofBlocks::Loaded> AsofBlocks::Read(Part& part, Parts::Reader& reader,
                                                           BlockBuilder& builder) {
  reader.Open(part.number);
  builder.Expect(input_->rows_max[part.number]);
  while (duck::DataChunk* rows = reader.Next()) builder.Add(*rows);
  auto loaded = std::make_shared<Loaded>();
  if (builder.size() == 0) {
    loaded->block = builder.Take();
    return loaded;
  }
  GroupedBlock grouped = builder.TakeGrouped();
  const std::vector<uint32_t> keys = Number(grouped.groups);
  loaded->block = std::move(grouped.block);
  loaded->first_key = std::ranges::min(keys);
  loaded->runs.resize(std::ranges::max(keys) - loaded->first_key + 1);
  const FlatValues times = loaded->block.keys.first();
  for (size_t group = 0; group < keys.size(); ++group) {
    Loaded::Run run = {grouped.starts[group], grouped.starts[group + 1]};
    while (run.end > run.begin && times.IsNull(run.end - 1)) --run.end;
    loaded->runs[keys[group] - loaded->first_key] = run;
  }
  return loaded;
}

std::shared_ptr<const AsofBlocks::Loaded> AsofBlocks::Load(Part& part, Parts::Reader& reader,
                                                           BlockBuilder& builder) {
  const MutexLock loading(part.loading_);
  MutexLock lock(mutex_);
  if (part.loaded_) {
    by_use_.splice(by_use_.begin(), by_use_, part.use_);
    return part.loaded_;
  }
  readings_left_ += part.was_read_ ? -1 : kReadingsPerPartMax;
  if (readings_left_ < 0)
    throw duck::OutOfMemoryException("the sides of an ASOF join are in different orders");
  lock.unlock();
  std::shared_ptr<const Loaded> loaded = Read(part, reader, builder);
  if (!part.was_read_) {
    part.first_key_ = loaded->first_key;
    for (const Loaded::Run& run : loaded->runs) part.has_key_.push_back(run.begin < run.end);
    part.was_read_ = true;
  }
  lock.lock();
  for (bytes_ += BytesOf(*loaded); bytes_ > bytes_max_ && !by_use_.empty(); by_use_.pop_back())
    bytes_ -= BytesOf(*std::exchange(by_use_.back()->loaded_, nullptr));
  part.use_ = by_use_.insert(by_use_.begin(), &part);
  return part.loaded_ = std::move(loaded);
}

}  // namespace lacuna::query
