#include "query/shared_groups/local_groups.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <vector>

#include "base/hash.h"

namespace lacuna::query {
namespace {

// With more codes than this, a slot for each would no longer fit in a core's own cache.
constexpr uint64_t kIndexedCodesMax = uint64_t{1} << 19;
constexpr uint32_t kFewNewRows = 16;
constexpr size_t kSlotsPerTag = 4;
constexpr size_t kPrefetchBytes = 1024;
constexpr uint32_t kSerialMax = uint32_t{1} << 31;

size_t SlotOf(uint64_t tag, int bits) { return (tag * 0x9E37'79B9'7F4A'7C15) >> (64 - bits); }

}  // namespace

LocalGroups::LocalGroups(duck::ClientContext& context, duck::Allocator& allocator,
                         std::span<const duck::data_t> blank)
    : context_(context),
      blank_(blank),
      pages_(allocator, blank.size()),
      records_(allocator),
      hashes_(allocator),
      slots_(allocator),
      tags_(allocator) {}

void LocalGroups::Forget() {
  known_from_ = first_ + static_cast<uint32_t>(records_.size());
  tags_.clear();
  if (by_values_ && by_values_->size() > 0) by_values_->Clear();
}

void LocalGroups::Clear() {
  Forget();
  if (known_from_ > kSerialMax) {
    std::ranges::fill(slots_, 0);
    known_from_ = 1;
  }
  first_ = known_from_;
  records_.clear();
  hashes_.clear();
  pages_.Rewind();
}

void LocalGroups::Make(std::string_view key) {
  const uint64_t hash = FastHash(key);
  if (key.size() >= UINT32_MAX) throw duck::OutOfMemoryException("a group's key is too long");
  auto* record =
      new (pages_.Allocate(key.size())) Record{hash, static_cast<uint32_t>(key.size()), 0};
  CopyWords(blank_.data(), blank_.size(), record->states());
  CopyWords(key.data(), key.size(), record->states() + blank_.size());
  records_.push_back(record);
  hashes_.push_back(hash);
  __builtin_prefetch(record->states() + kPrefetchBytes, /*rw=*/1);
}

void LocalGroups::Reserve(size_t count) {
  const size_t wanted = (tags_.size() + count) * kSlotsPerTag;
  if (size_t{1} << slot_bits_ >= wanted) return;
  slot_bits_ = std::bit_width(wanted - 1);
  slots_.assign(std::max(slots_.size(), size_t{1} << slot_bits_), 0);
  const size_t mask = (size_t{1} << slot_bits_) - 1;
  for (uint32_t serial = known_from_; const uint64_t tag : tags_) {
    size_t slot = SlotOf(tag, slot_bits_);
    while (slots_[slot] != 0) slot = (slot + 1) & mask;
    slots_[slot] = serial++;
  }
}

void LocalGroups::FindByIndex(size_t count) {
  if (slots_.size() < codes_.range()) slots_.resize(codes_.range());
  const uint64_t* const codes = codes_.codes();
  uint32_t* const slots = slots_.data();
  const uint32_t first = first_;
  const uint32_t known_from = known_from_;
  const auto next = static_cast<uint32_t>(first + records_.size());
  uint32_t added = 0;
  duck::sel_t row = 0;
  // A branch is quickest while it is seldom taken. Where a third of the rows are new, none is.
  for (; row < count && added <= kFewNewRows + (row / kFewNewRows); ++row) {
    uint32_t& slot = slots[codes[row]];
    if (slot < known_from) [[unlikely]] {
      slot = next + added;
      new_rows_[added++] = row;
    }
    found_[row] = slot - first;
  }
  for (; row < count; ++row) {
    const uint32_t old = slots[codes[row]];
    const uint32_t is_new = old < known_from ? 1 : 0;
    const uint32_t serial = old ^ ((old ^ (next + added)) & (0 - is_new));
    slots[codes[row]] = serial;
    found_[row] = serial - first;
    new_rows_[added] = row;
    added += is_new;
  }
  new_count_ = added;
}

void LocalGroups::FindByCode(size_t count) {
  Reserve(count);
  const uint64_t* const codes = codes_.codes();
  const size_t mask = (size_t{1} << slot_bits_) - 1;
  uint32_t* const slots = slots_.data();
  const uint32_t known_from = known_from_;
  for (size_t row = 0; row < count; ++row) {
    found_[row] = static_cast<uint32_t>(SlotOf(codes[row], slot_bits_));
    __builtin_prefetch(slots + found_[row]);
  }
  for (duck::sel_t row = 0; row < count; ++row) {
    size_t slot = found_[row];
    while (slots[slot] >= known_from && tags_[slots[slot] - known_from] != codes[row])
      slot = (slot + 1) & mask;
    if (slots[slot] < known_from) {
      slots[slot] = known_from + static_cast<uint32_t>(tags_.size());
      tags_.push_back(codes[row]);
      new_rows_[new_count_++] = row;
    }
    found_[row] = slots[slot] - first_;
  }
}

void LocalGroups::FindByValues(std::span<duck::Vector> keys, size_t count) {
  duck::vector<duck::LogicalType> types;
  std::vector<duck::Vector*> columns;
  for (duck::Vector& key : keys) {
    if (!by_values_) types.push_back(key.GetType());
    columns.push_back(&key);
  }
  if (!by_values_) by_values_.emplace(context_, types);
  const size_t known = by_values_->size();
  const std::span<const uint32_t> numbers = by_values_->Number(columns, count);
  size_t added = 0;
  for (duck::sel_t row = 0; row < count; ++row) {
    found_[row] = numbers[row] + (known_from_ - first_);
    new_rows_[added] = row;
    added += numbers[row] == known + added ? 1 : 0;
  }
  new_count_ = added;
}

std::span<const uint32_t> LocalGroups::Find(std::span<duck::Vector> keys, size_t count) {
  if (count == 0) return {};
  const RowCodes::Outcome outcome = codes_.Read(keys, count);
  const bool had_codes = std::exchange(has_codes_, outcome != RowCodes::Outcome::kNoCodes);
  if (outcome == RowCodes::Outcome::kNewScheme || had_codes != has_codes_) Forget();
  new_count_ = 0;
  if (!has_codes_) {
    FindByValues(keys, count);
  } else if (codes_.range() <= kIndexedCodesMax) {
    FindByIndex(count);
  } else {
    FindByCode(count);
  }
  if (new_count_ > 0) key_bytes_.Write(keys, count, {new_rows_.data(), new_count_});
  for (size_t i = 0; i < new_count_; ++i) Make(key_bytes_[i]);
  return {found_.data(), count};
}

}  // namespace lacuna::query
