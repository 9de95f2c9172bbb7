#include "query/shared_groups/distinct_counts.h"

#include <algorithm>
#include <atomic>
#include <bit>

namespace lacuna::query {
namespace {

constexpr size_t kRecentPairs = size_t{1} << 16;
constexpr size_t kPrefetchPairs = 24;

// Different pairs stay different, and only one that can't occur gives 0.
uint64_t Scrambled(uint32_t group, uint32_t value) {
  uint64_t bits = ~((uint64_t{group} << 32) | value) * 0x9E37'79B9'7F4A'7C15;
  bits ^= bits >> 32;
  return bits * 0xD6E8'FEB8'6659'FD93;
}

// SQL holds -0.0 equal to 0.0, and key_bytes.h does not.
template <typename T>
duck::Vector WithOneZero(duck::Vector& values, size_t count) {
  duck::Vector same(values.GetType(), count);
  duck::UnaryExecutor::Execute<T, T>(values, same, count, [](T value) { return value + T{0}; });
  return same;
}

duck::Vector AsKey(duck::Vector& values, size_t count) {
  if (values.GetType() == duck::LogicalType::DOUBLE) return WithOneZero<double>(values, count);
  if (values.GetType() == duck::LogicalType::FLOAT) return WithOneZero<float>(values, count);
  return {values};
}

}  // namespace

DistinctValues::DistinctValues(duck::Allocator& allocator)
    : values_(allocator, 0), pairs_(kParts, {CountedVector<uint64_t>(allocator)}) {}

inline bool DistinctValues::Part::Add(uint64_t pair) {
  size_t slot = SlotOf(pair);
  while (slots[slot] != 0 && slots[slot] != pair) slot = (slot + 1) & (slots.size() - 1);
  const bool is_new = std::exchange(slots[slot], pair) == 0;
  size += size_t{is_new};
  return is_new;
}

// Slots are nearly in the order of their pairs, so growing reads and writes straight through.
void DistinctValues::Part::Reserve(size_t count) {
  if (size + count <= slots.size() / 2) return;
  const size_t wanted = std::bit_ceil(((size + count) * 2) + 1);
  const auto old = std::exchange(slots, CountedVector<uint64_t>(wanted, 0, slots.get_allocator()));
  shift = 64 - std::countr_zero(wanted);
  size = 0;
  for (const uint64_t pair : old) {
    if (pair != 0) Add(pair);
  }
}

DistinctCounter::DistinctCounter(duck::ClientContext& context, duck::Allocator& allocator,
                                 DistinctValues& shared, size_t offset)
    : allocator_(allocator),
      shared_(shared),
      offset_(offset),
      values_(context, allocator, {}),
      pairs_(allocator),
      recent_(allocator) {}

void DistinctCounter::Add(duck::Vector& values, std::span<const uint32_t> groups,
                          std::span<const duck::sel_t> rows) {
  duck::Vector key = AsKey(values, groups.size());
  const std::span<const uint32_t> places = values_.Find({&key, 1}, groups.size());
  recent_.resize(kRecentPairs, {UINT32_MAX, UINT32_MAX});
  size_t count = pairs_.size();
  pairs_.resize(count + rows.size());
  Pair* const pairs = pairs_.data();
  Pair* const recent = recent_.data();
  for (const duck::sel_t row : rows) {
    const Pair pair = {groups[row], places[row]};
    Pair& known = recent[(pair.value + (pair.group * size_t{40'503})) % kRecentPairs];
    pairs[count] = pair;
    count += std::bit_cast<uint64_t>(known) == std::bit_cast<uint64_t>(pair) ? 0 : 1;
    known = pair;
  }
  pairs_.resize(count);
}

void DistinctCounter::Merge(std::span<const SharedTable::Place> groups) {
  const auto values = shared_.values_.Merge(values_, nullptr);
  const size_t count = pairs_.size();
  duck::AllocatedData memory =
      allocator_.Allocate(((3 * count) + kPrefetchPairs) * sizeof(uint64_t));
  auto* const scrambled = reinterpret_cast<uint64_t*>(memory.get());
  uint64_t* const listed = scrambled + count;  // by part
  auto* const owners = reinterpret_cast<uint32_t*>(listed + count + kPrefetchPairs);
  for (size_t i = 0; i < count; ++i)
    scrambled[i] = Scrambled(groups[pairs_[i].group].number, values[pairs_[i].value].number);
  std::fill_n(listed + count, kPrefetchPairs, 0);
  const PartStarts starts = DealToParts(
      count, [=](size_t i) { return scrambled[i]; },
      [&](size_t i, size_t place) {
        listed[place] = scrambled[i];
        owners[place] = pairs_[i].group;
      });
  CountedVector<uint32_t> gains(groups.size(), 0, allocator_);
  InEachPart(starts, shared_.locks_, [&](size_t index) {
    DistinctValues::Part& part = shared_.pairs_[index];
    part.Reserve(starts[index + 1] - starts[index]);
    for (size_t i = starts[index]; i < starts[index + 1]; ++i) {
      __builtin_prefetch(&part.slots[part.SlotOf(listed[i + kPrefetchPairs])]);
      gains[owners[i]] += uint32_t{part.Add(listed[i])};
    }
  });
  for (size_t group = 0; group < gains.size(); ++group) {
    if (gains[group] == 0) continue;
    auto& count = *reinterpret_cast<int64_t*>(groups[group].record->states() + offset_);
    std::atomic_ref(count).fetch_add(gains[group], std::memory_order_relaxed);
  }
  values_.Clear();
  pairs_.clear();
  recent_.clear();
}

}  // namespace lacuna::query
