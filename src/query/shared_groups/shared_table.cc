#include "query/shared_groups/shared_table.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/result.h"

namespace lacuna::query {
namespace {

constexpr int kAddressBits = 48;
constexpr uint64_t kAddressMask = (uint64_t{1} << kAddressBits) - 1;
// The records of a batch stay in the nearest cache from their first use to their last.
constexpr size_t kBatchRecords = 64;
constexpr size_t kLineBytes = 64;
constexpr size_t kPrefetchBytesMax = 4 * kLineBytes;

// The hash's highest bits choose the part, and its lowest the slot.
uint64_t MarkOf(uint64_t hash) { return (hash << kPartBits) & ~kAddressMask; }
uint64_t SlotFor(const Record* record) {
  return MarkOf(record->hash) | reinterpret_cast<uintptr_t>(record);
}
Record* RecordIn(uint64_t slot) {
  return reinterpret_cast<Record*>(slot & kAddressMask);  // NOLINT(performance-no-int-to-ptr)
}

void Prefetch(const Record* record, size_t bytes) {
  const auto* start = reinterpret_cast<const char*>(record);
  for (size_t at = 0; at < bytes; at += kLineBytes) __builtin_prefetch(start + at);
  __builtin_prefetch(start + bytes - 1);
}

}  // namespace

SharedTable::SharedTable(duck::Allocator& allocator, size_t state_bytes)
    : allocator_(allocator), state_bytes_(state_bytes) {
  parts_.reserve(kParts);
  for (size_t part = 0; part < kParts; ++part)
    parts_.push_back({RecordPages(allocator, state_bytes), CountedVector<uint64_t>(allocator)});
}

// Growing reads every record again, so it grows four times over. The slots stay smaller than the
// records even so.
void SharedTable::Reserve(Part& part, size_t count) {
  const size_t most = part.size + count;
  if (most <= part.slots.size() / 8 * 5) return;
  if (most > UINT32_MAX >> kPartBits) throw duck::OutOfMemoryException("there are too many groups");
  CountedVector<uint64_t> slots(std::bit_ceil(most * 4), 0, part.slots.get_allocator());
  const size_t mask = slots.size() - 1;
  RecordPages::Cursor cursor(part.pages);
  while (const Record* record = cursor.Next()) {
    __builtin_prefetch(reinterpret_cast<const char*>(record) + (32 * kLineBytes));
    size_t slot = record->hash & mask;
    while (slots[slot] != 0) slot = (slot + 1) & mask;
    slots[slot] = SlotFor(record);
  }
  part.slots = std::move(slots);
}

void SharedTable::MergeInto(size_t index, std::span<const Arrival> arrivals,
                            const Combine& combine) {
  Part& part = parts_[index];
  Reserve(part, arrivals.size());
  uint64_t* const slots = part.slots.data();
  const size_t mask = part.slots.size() - 1;
  const size_t usual_bytes =
      std::min(Record::BytesFor(state_bytes_, arrivals[0].record->key_bytes), kPrefetchBytesMax);
  // Nearly every slot and record misses the cache. So a slot is asked for two steps ahead, and the
  // record that it points to one step ahead.
  constexpr size_t kStep = 8;
  const auto ask_for_slot = [&](size_t i) {
    if (i < arrivals.size()) __builtin_prefetch(slots + (arrivals[i].hash & mask));
  };
  const auto ask_for_records = [&](size_t i) {
    if (i >= arrivals.size()) return;
    Prefetch(arrivals[i].record, usual_bytes);
    const uint64_t mark = MarkOf(arrivals[i].hash);
    size_t slot = arrivals[i].hash & mask;
    while (slots[slot] != 0 && (slots[slot] & ~kAddressMask) != mark) slot = (slot + 1) & mask;
    if (slots[slot] != 0) Prefetch(RecordIn(slots[slot]), usual_bytes);
  };
  for (size_t i = 0; i < 2 * kStep; ++i) ask_for_slot(i);
  for (size_t i = 0; i < kStep; ++i) ask_for_records(i);

  std::array<Record*, kBatchRecords> sources{};
  std::array<Record*, kBatchRecords> targets{};
  size_t waiting = 0;
  const auto combine_waiting = [&] {
    if (waiting > 0 && combine) combine({sources.data(), waiting}, {targets.data(), waiting});
    waiting = 0;
  };
  for (size_t i = 0; i < arrivals.size(); ++i) {
    ask_for_slot(i + (2 * kStep));
    ask_for_records(i + kStep);
    const auto& [hash, record, place] = arrivals[i];
    const std::string_view key = record->Key(state_bytes_);
    const auto is_same = [&](uint64_t slot) {
      return (slot & ~kAddressMask) == MarkOf(hash) && RecordIn(slot)->Key(state_bytes_) == key;
    };
    size_t slot = hash & mask;
    while (slots[slot] != 0 && !is_same(slots[slot])) slot = (slot + 1) & mask;
    if (slots[slot] == 0) {
      Record* const copy = part.pages.Allocate(key.size());
      LACUNA_CHECK(reinterpret_cast<uintptr_t>(copy) <= kAddressMask);
      CopyWords(record, sizeof(Record) + state_bytes_ + key.size(), copy);
      copy->number = static_cast<uint32_t>((part.size++ << kPartBits) | index);
      *place = {copy, copy->number};
      slots[slot] = SlotFor(copy);
      continue;
    }
    sources[waiting] = record;
    targets[waiting] = RecordIn(slots[slot]);
    *place = {targets[waiting], targets[waiting]->number};
    if (++waiting == kBatchRecords) combine_waiting();
  }
  combine_waiting();
}

CountedVector<SharedTable::Place> SharedTable::Merge(const LocalGroups& local,
                                                     const Combine& combine) {
  const std::span<Record* const> records = local.records();
  const std::span<const uint64_t> hashes = local.hashes();
  CountedVector<Place> shared(records.size(), allocator_);
  CountedVector<Arrival> arrivals(records.size(), allocator_);
  const PartStarts starts = DealToParts(
      records.size(), [&](size_t i) { return hashes[i]; },
      [&](size_t i, size_t place) { arrivals[place] = {hashes[i], records[i], &shared[i]}; });
  InEachPart(starts, locks_, [&](size_t part) {
    MergeInto(part, std::span(arrivals).subspan(starts[part], starts[part + 1] - starts[part]),
              combine);
  });
  return shared;
}

void SharedTable::Close() {
  for (Part& part : parts_) part.slots = CountedVector<uint64_t>(allocator_);
}

size_t SharedTable::size() const {
  size_t all = 0;
  for (const Part& part : parts_) all += part.size;
  return all;
}

}  // namespace lacuna::query
