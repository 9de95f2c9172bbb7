#include "query/order/key_columns.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <string_view>
#include <utility>

#include "query/order/ordinals.h"
#include "query/scan/key_numbers.h"

namespace lacuna::query {
namespace {

using duck::string_t;

constexpr size_t kInsertionRowsMax = 24;
constexpr unsigned kDigitBitsMax = 11;
// With this many bits more than it takes to count the rows, few rows are left level.
constexpr unsigned kSpareBits = 6;
constexpr unsigned kRowBits = 32;

std::strong_ordering CompareText(const string_t& one, const string_t& other) {
  if (one == other) return std::strong_ordering::equal;
  return one > other ? std::strong_ordering::greater : std::strong_ordering::less;
}

}  // namespace

// Sorts by the leading bits of one key, and then each group that those leave level by the rest.
class RowSorter {
 public:
  RowSorter(const KeyColumns& keys, size_t rows)
      : keys_(keys),
        memory_(keys.allocator_->Allocate(2 * rows * sizeof(uint64_t))),
        items_(reinterpret_cast<uint64_t*>(memory_.get())),
        spare_(items_ + rows) {}

  // The rows agree in the keys before `key`.
  static void SortFew(const KeyColumns& keys, std::span<uint32_t> rows, size_t key) {
    const auto insert_all = [rows](const auto& precedes) {
      for (size_t next = 1; next < rows.size(); ++next) {
        const uint32_t row = rows[next];
        size_t place = next;
        for (; place > 0 && precedes(row, rows[place - 1]); --place) rows[place] = rows[place - 1];
        rows[place] = row;
      }
    };
    const Column& column = keys.keys_[key].values;
    if (key + 1 < keys.keys_.size() || column.is_text() || column.From().nulls != nullptr)
      return insert_all(
          [&](uint32_t one, uint32_t other) { return keys.Compare(one, keys, other) < 0; });
    const int64_t* ordinals = column.From().As<int64_t>();
    insert_all([=](uint32_t one, uint32_t other) { return ordinals[one] < ordinals[other]; });
  }

  void Sort(std::span<uint32_t> rows) { Sort(rows, 0, items_); }

 private:
  // The rows agree in the keys before `key`. `items` has room for one number each.
  void Sort(std::span<uint32_t> rows, size_t key, uint64_t* items) {
    if (key == keys_.keys_.size()) return;
    if (rows.size() <= kInsertionRowsMax) return SortFew(keys_, rows, key);
    const KeyColumns::Key& own = keys_.keys_[key];
    const FlatValues values = own.values.From();
    if (values.nulls != nullptr) {
      const auto goes_first = [&](uint32_t row) { return values.nulls[row] == own.nulls_first; };
      const size_t last = std::ranges::stable_partition(rows, goes_first).size();
      const size_t first = rows.size() - last;
      Sort(own.nulls_first ? rows.first(first) : rows.last(last), key + 1, items);
      rows = own.nulls_first ? rows.last(last) : rows.first(first);
      if (rows.empty()) return;
    }
    const std::span ordinals(reinterpret_cast<int64_t*>(items), rows.size());
    if (own.values.is_text()) {
      RankText(own, rows, ordinals);
    } else {
      for (size_t i = 0; i < rows.size(); ++i) ordinals[i] = values.As<int64_t>()[rows[i]];
    }
    const size_t next_key = SortByLeadingBits(rows, items) ? key + 1 : key;
    if (next_key == keys_.keys_.size()) return;
    for (size_t begin = 0, end = 1; begin < rows.size(); begin = end++) {
      while (end < rows.size() && items[end] >> kRowBits == items[begin] >> kRowBits) ++end;
      if (end - begin > 1) Sort(rows.subspan(begin, end - begin), next_key, items + begin);
    }
  }

  void RankText(const KeyColumns::Key& key, std::span<const uint32_t> rows,
                std::span<int64_t> ranks) const {
    KeyNumbers numbers(*keys_.allocator_);
    const string_t* texts = key.values.From().As<string_t>();
    for (size_t i = 0; i < rows.size(); ++i) {
      const string_t& text = texts[rows[i]];
      ranks[i] = i > 0 && text == texts[rows[i - 1]]
                     ? ranks[i - 1]
                     : numbers.Add({text.GetData(), text.GetSize()});
    }
    std::vector<uint32_t> sorted(numbers.keys().size());
    std::iota(sorted.begin(), sorted.end(), 0);
    std::ranges::sort(sorted, {}, [&](uint32_t number) { return numbers.keys()[number]; });
    std::vector<int64_t> by_number(sorted.size());
    for (int64_t rank = 0; const uint32_t number : sorted)
      by_number[number] = key.descending ? rank-- : rank++;
    for (int64_t& rank : ranks) rank = by_number[rank];
  }

  // `items` has the rows' ordinals, and is left with their leading bits above the rows. Returns
  // whether those were all the bits.
  bool SortByLeadingBits(std::span<uint32_t> rows, uint64_t* items) {
    const size_t count = rows.size();
    int64_t low = INT64_MAX;
    int64_t high = INT64_MIN;
    for (size_t i = 0; i < count; ++i) {
      low = std::min(low, static_cast<int64_t>(items[i]));
      high = std::max(high, static_cast<int64_t>(items[i]));
    }
    const auto base = static_cast<uint64_t>(low);
    const unsigned width = std::bit_width(static_cast<uint64_t>(high) - base);
    const unsigned count_bits = std::bit_width(count / 2);
    const unsigned bits = std::min({width, count_bits + kSpareBits, kRowBits});
    for (size_t i = 0; i < count; ++i)
      items[i] = (((items[i] - base) >> (width - bits)) << kRowBits) | rows[i];
    const unsigned digit_bits = std::min(kDigitBitsMax, count_bits + 1);
    uint64_t* from = items;
    uint64_t* to = spare_;
    for (unsigned done = 0; done < bits; done += digit_bits) {
      Deal({from, count}, kRowBits + done, std::min(digit_bits, bits - done), to);
      std::swap(from, to);
    }
    if (from != items) std::copy_n(from, count, items);
    for (size_t i = 0; i < count; ++i) rows[i] = static_cast<uint32_t>(items[i]);
    return bits == width;
  }

  void Deal(std::span<const uint64_t> items, unsigned shift, unsigned bits, uint64_t* to) {
    const uint64_t mask = (uint64_t{1} << bits) - 1;
    const std::span starts(starts_.data(), mask + 1);
    std::ranges::fill(starts, 0);
    for (const uint64_t item : items) ++starts[(item >> shift) & mask];
    std::exclusive_scan(starts.begin(), starts.end(), starts.begin(), uint32_t{0});
    for (const uint64_t item : items) to[starts[(item >> shift) & mask]++] = item;
  }

  const KeyColumns& keys_;
  duck::AllocatedData memory_;
  uint64_t* items_;
  uint64_t* spare_;
  std::array<uint32_t, size_t{1} << kDigitBitsMax> starts_{};
};

bool IsKeyType(const duck::LogicalType& type) { return HasOrdinals(type) || SortsAsBytes(type); }

KeyColumns::KeyColumns(duck::Allocator& allocator, std::span<const duck::BoundOrderByNode> order)
    : allocator_(&allocator) {
  for (const duck::BoundOrderByNode& key : order) {
    const bool is_text = SortsAsBytes(key.expression->return_type);
    keys_.push_back(
        {Column(allocator, is_text ? duck::LogicalType::BLOB : duck::LogicalType::BIGINT),
         key.type == duck::OrderType::DESCENDING,
         key.null_order == duck::OrderByNullType::NULLS_FIRST});
  }
}

void KeyColumns::Reserve(size_t rows) {
  for (Key& key : keys_) key.values.Reserve(rows);
}

void KeyColumns::Append(std::span<duck::Vector> values, size_t count) {
  for (size_t i = 0; i < keys_.size(); ++i) {
    if (keys_[i].values.is_text()) {
      keys_[i].values.Append(values[i], count);
    } else {
      keys_[i].values.AppendOrdinals(values[i], count, keys_[i].descending);
    }
  }
}

void KeyColumns::AppendFrom(const KeyColumns& other, size_t begin, size_t end) {
  for (size_t i = 0; i < keys_.size(); ++i)
    keys_[i].values.AppendFrom(other.keys_[i].values, begin, end);
}

uint64_t KeyColumns::bytes() const {
  uint64_t total = 0;
  for (const Key& key : keys_) total += key.values.bytes();
  return total;
}

void KeyColumns::ShedText() {
  for (Key& key : keys_) key.values.ShedText();
}

void KeyColumns::Arrange(std::span<const uint32_t> rows) {
  for (Key& key : keys_) key.values.Arrange(rows);
}

std::strong_ordering KeyColumns::CompareEach(size_t row, const KeyColumns& other, size_t other_row,
                                             size_t keys) const {
  for (size_t i = 0; i < std::min(keys, keys_.size()); ++i) {
    const Key& key = keys_[i];
    const FlatValues mine = key.values.From();
    const FlatValues theirs = other.keys_[i].values.From();
    std::strong_ordering order = mine.IsNull(row) <=> theirs.IsNull(other_row);
    if (order != 0) return key.nulls_first ? 0 <=> order : order;
    // A null's value is zero.
    if (key.values.is_text()) {
      order = CompareText(mine.As<string_t>()[row], theirs.As<string_t>()[other_row]);
      if (key.descending) order = 0 <=> order;
    } else {
      order = mine.As<int64_t>()[row] <=> theirs.As<int64_t>()[other_row];
    }
    if (order != 0) return order;
  }
  return std::strong_ordering::equal;
}

size_t KeyColumns::EndOfRun(size_t begin, size_t end, size_t key) const {
  const FlatValues values = keys_[key].values.From();
  const bool is_last = key + 1 == keys_.size();
  const auto find = [&](const auto* data, const auto& rises) {
    for (size_t row = begin + 1; row < end; ++row) {
      if (rises(row)) continue;
      const size_t first = row - 1;
      while (row < end && data[row] == data[first] && values.IsNull(row) == values.IsNull(first))
        ++row;
      const size_t level_end = is_last ? row : EndOfRun(first, row, key + 1);
      if (level_end < row || row == end || !rises(row)) return level_end;
    }
    return end;
  };
  const auto rises = [&](size_t row) { return Compare(row - 1, *this, row, key + 1) < 0; };
  if (keys_[key].values.is_text()) return find(values.As<string_t>(), rises);
  const int64_t* ordinals = values.As<int64_t>();
  if (values.nulls != nullptr) return find(ordinals, rises);
  if (is_last) return std::is_sorted_until(ordinals + begin, ordinals + end) - ordinals;
  return find(ordinals, [&](size_t row) { return ordinals[row - 1] < ordinals[row]; });
}

void KeyColumns::MarkPeers(size_t begin, size_t keys, std::span<bool> is_peer) const {
  std::ranges::fill(is_peer, true);
  is_peer[0] = false;
  const auto narrow = [is_peer](const auto* values) {
    for (size_t row = 1; row < is_peer.size(); ++row)
      is_peer[row] &= values[row] == values[row - 1];
  };
  for (const Key& key : std::span(keys_).first(keys)) {
    const FlatValues values = key.values.From(begin);
    if (values.nulls != nullptr) narrow(values.nulls);
    if (key.values.is_text()) {
      narrow(values.As<string_t>());
    } else {
      narrow(values.As<int64_t>());
    }
  }
}

void KeyColumns::Sort(std::span<uint32_t> rows) const {
  if (rows.size() <= kInsertionRowsMax) return RowSorter::SortFew(*this, rows, 0);
  RowSorter(*this, rows.size()).Sort(rows);
}

}  // namespace lacuna::query
