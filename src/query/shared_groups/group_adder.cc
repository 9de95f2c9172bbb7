#include "query/shared_groups/group_adder.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "query/simd/nulls.h"
#include "query/types/vector_values.h"

namespace lacuna::query {
namespace {

// Fewer records than this are not worth the locks of a merge.
constexpr size_t kForgottenMax = 4096;
// With more records than this, most of a vector's are not in the core's own cache.
constexpr size_t kCachedBytesMax = size_t{1} << 20;
constexpr size_t kRunBytesMin = 4096;
constexpr size_t kLineBytes = 64;
constexpr size_t kPrefetchBytesMax = 3 * kLineBytes;

// Into the second cache, since the first can't hold a vector's records.
void PrefetchFar(const void* address) { __builtin_prefetch(address, /*rw=*/0, /*locality=*/2); }

}  // namespace

SharedGroups::SharedGroups(duck::Allocator& memory, const GroupSpec& spec)
    : allocator(memory), table(memory, spec.blank.size()) {
  for (size_t i = 0; i < spec.distinct.size(); ++i) distinct.emplace_back(memory);
}

GroupAdder::GroupAdder(duck::ClientContext& context, const GroupSpec& spec, SharedGroups& shared,
                       duck::ArenaAllocator& arena, size_t bytes_max, std::function<void()> decline)
    : spec_(spec),
      shared_(shared),
      arena_(arena),
      bytes_max_(bytes_max),
      decline_(std::move(decline)),
      steps_(context, spec.steps),
      groups_(context, shared.allocator, spec.blank) {
  for (size_t i = 0; i < spec.distinct.size(); ++i)
    counters_.emplace_back(context, shared.allocator, shared.distinct[i], spec.distinct[i].offset);
  for (const GroupSpec::State& state : spec.quantiles)
    collectors_.emplace_back(context, arena, state.offset);
}

// The key -0.0 belongs to the group of 0.0, but must keep its sign if it is alone.
void GroupAdder::CheckZeros(duck::Vector& key, size_t count) const {
  bool any = false;
  const auto look = [&](size_t, auto value) { any |= value == 0 && std::signbit(value); };
  if (key.GetType() == duck::LogicalType::DOUBLE) ForEachValue<double>({&key, 1}, count, look);
  if (key.GetType() == duck::LogicalType::FLOAT) ForEachValue<float>({&key, 1}, count, look);
  if (any) decline_();
}

std::span<const duck::sel_t> GroupAdder::RowsFor(const GroupSpec::State& state, bool skips_nulls) {
  const size_t count = values_->size();
  std::array<uint8_t, STANDARD_VECTOR_SIZE> passes;  // NOLINT(*-member-init): filled next
  std::array<uint8_t, STANDARD_VECTOR_SIZE> valid;   // NOLINT(*-member-init): filled if used
  std::fill_n(passes.begin(), count, 1);
  const auto require = [&](size_t value, bool is_filter) {
    duck::UnifiedVectorFormat column;
    values_->data[value].ToUnifiedFormat(count, column);
    if (!column.validity.AllValid()) {
      simd::ReadBits(column.validity.GetData(), column.sel->data(), {valid.data(), count});
      simd::Both({passes.data(), count}, valid.data(), passes.data());
    }
    for (size_t row = 0; is_filter && row < count; ++row)
      passes[row] &= column.data[column.sel->get_index(row)] != 0 ? 1 : 0;
  };
  const duck::BoundAggregateExpression& call = state.aggregate();
  if (call.filter) require(state.first_value + call.children.size(), /*is_filter=*/true);
  if (skips_nulls) require(state.first_value, /*is_filter=*/false);
  return {rows_.data(), simd::ListRows({passes.data(), count}, rows_.data())};
}

void GroupAdder::Update(const GroupSpec::State& state) {
  const duck::BoundAggregateExpression& call = state.aggregate();
  duck::AggregateInputData input(call.bind_info.get(), arena_);
  const size_t arguments = call.children.size();
  duck::Vector* const first = values_->data.data() + state.first_value;
  if (!call.filter) {
    PointAtStates({records_.data(), values_->size()}, state.offset, targets_);
    return call.function.update(first, input, arguments, targets_, values_->size());
  }
  const std::span<const duck::sel_t> rows = RowsFor(state, /*skips_nulls=*/false);
  if (rows.empty()) return;
  std::vector<duck::Vector> passed;
  passed.reserve(arguments);
  for (size_t i = 0; i < arguments; ++i) passed.emplace_back(first[i], rows_, rows.size());
  auto* const states = duck::FlatVector::GetData<duck::data_ptr_t>(targets_);
  for (size_t i = 0; i < rows.size(); ++i) states[i] = records_[rows[i]]->states() + state.offset;
  call.function.update(passed.data(), input, arguments, targets_, rows.size());
}

void GroupAdder::Add(duck::DataChunk& rows) {
  values_ = steps_.Run(rows);
  if (values_ == nullptr) return;
  const size_t count = values_->size();
  const std::span keys(values_->data.data(), spec_.keys);
  for (duck::Vector& key : keys) CheckZeros(key, count);
  const std::span<const uint32_t> groups = groups_.Find(keys, count);
  if (!spec_.plain.empty()) {
    Record* const* const records = groups_.records().data();
    for (size_t row = 0; row < count; ++row) records_[row] = records[groups[row]];
    const size_t state_bytes = std::min(spec_.blank.size(), kPrefetchBytesMax);
    for (size_t row = 0; row < count && groups_.bytes() > kCachedBytesMax; ++row) {
      const duck::data_ptr_t states = records_[row]->states();
      for (size_t at = 0; at < state_bytes; at += kLineBytes) PrefetchFar(states + at);
      PrefetchFar(states + state_bytes - 1);
    }
  }
  for (const GroupSpec::State& state : spec_.plain) Update(state);
  for (size_t i = 0; const GroupSpec::State& state : spec_.distinct)
    counters_[i++].Add(values_->data[state.first_value], groups, RowsFor(state, true));
  for (size_t i = 0; const GroupSpec::State& state : spec_.quantiles)
    collectors_[i++].Add(values_->data[state.first_value], groups, RowsFor(state, true));
  if (IsFull()) Flush();
}

void GroupAdder::AddOnlyGroup() { groups_.Find({}, 1); }

bool GroupAdder::IsFull() const {
  size_t bytes = groups_.bytes();
  size_t forgotten = groups_.forgotten();
  for (const DistinctCounter& counter : counters_) {
    bytes += counter.bytes();
    forgotten += counter.values().forgotten();
  }
  size_t collected = 0;
  for (const ValueCollector& collector : collectors_) collected += collector.bytes();
  // Values are dealt out quickest while they are in the cache, if that leaves their runs long.
  if (collected > kCachedBytesMax && collected > groups_.records().size() * kRunBytesMin)
    return true;
  return bytes + collected > bytes_max_ || forgotten > kForgottenMax;
}

void GroupAdder::Combine(std::span<Record*> sources, std::span<Record*> targets) {
  for (const GroupSpec::State& state : spec_.plain) {
    const duck::BoundAggregateExpression& call = state.aggregate();
    duck::AggregateInputData input(call.bind_info.get(), arena_,
                                   duck::AggregateCombineType::ALLOW_DESTRUCTIVE);
    call.function.combine(PointAtStates(sources, state.offset, sources_),
                          PointAtStates(targets, state.offset, targets_), input, sources.size());
  }
}

void GroupAdder::Flush() {
  const auto shared = shared_.table.Merge(groups_, std::bind_front(&GroupAdder::Combine, this));
  for (DistinctCounter& counter : counters_) counter.Merge(shared);
  for (ValueCollector& collector : collectors_) collector.Merge(shared);
  groups_.Clear();
}

}  // namespace lacuna::query
