// The right side of an ASOF join, in memory, with each key's rows in order of time.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "query/duck.h"
#include "query/scan/key_numbers.h"

namespace lacuna::query {

// One thread's share of the right side's rows.
class AsofRows {
 public:
  // One column of a block, flat.
  struct Column {
    duck::data_ptr_t values = nullptr;
    bool* nulls = nullptr;  // if there may be any
  };
  struct Block {
    std::span<uint32_t> keys;  // kNoKey where the row can't match
    std::span<int64_t> times;
    std::span<Column> columns;  // The last is the rows' order, as in row_order.h.
  };

  explicit AsofRows(duck::Allocator& allocator) : keys(allocator), arena_(allocator) {}

  // Copies its arguments. No column of `payload` may be nested.
  void Append(std::span<const uint32_t> row_keys, std::span<const int64_t> times,
              duck::DataChunk& payload);

  KeyNumbers keys;
  std::vector<Block> blocks;

 private:
  template <typename T>
  std::span<T> Allocate(size_t count);
  Column Copy(duck::Vector& values, size_t count);

  duck::ArenaAllocator arena_;
};

// Immutable.
class AsofIndex {
 public:
  struct Entry {
    int64_t time;
    uint32_t block;
    uint32_t row;
  };

  // How rows of equal time are arranged.
  struct Ties {
    bool by_blob = false;  // The order is a BLOB, and not a BIGINT.
    bool reversed = false;
  };

  AsofIndex(duck::ClientContext& context, std::vector<std::unique_ptr<AsofRows>> shares, Ties ties);

  const KeyNumbers& keys() const { return keys_; }
  // By key, and then by time.
  std::span<const Entry> entries() const { return {entries_, starts_.back()}; }
  std::span<Entry> EntriesOf(size_t key) const;
  // The key's last row whose time is at most `time`, or null. The search starts from `hint` and
  // leaves it for the next, which is quick if that is for the same key and a little later.
  const Entry* Latest(uint32_t key, int64_t time, size_t& hint) const;
  void Prefetch(uint32_t key, size_t hint) const;
  // A null entry gives a null. Text in `out` points into the index.
  void Gather(size_t column, std::span<const Entry* const> entries, duck::Vector& out) const;

 private:
  bool ComesBefore(const Entry& one, const Entry& other) const;
  void Renumber(duck::DatabaseInstance& database);
  void Deal(duck::ClientContext& context);
  void Sort(duck::DatabaseInstance& database);

  std::vector<std::unique_ptr<AsofRows>> shares_;
  Ties ties_;
  std::vector<AsofRows::Block> blocks_;
  KeyNumbers keys_;
  std::vector<size_t> starts_;  // of each key's entries, and then the end
  duck::AllocatedData memory_;
  Entry* entries_ = nullptr;
};

}  // namespace lacuna::query
