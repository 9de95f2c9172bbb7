// The groups of one thread's latest rows, until they are merged into a SharedTable.
//
// One key may have several records here, since the merge joins them anyway. So a row is looked up
// only by its code (row_codes.h), a key is written and hashed once for each dictionary, and what
// was known under another scheme is simply forgotten.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "query/counted.h"
#include "query/groups/group_numbers.h"
#include "query/shared_groups/key_bytes.h"
#include "query/shared_groups/records.h"
#include "query/shared_groups/row_codes.h"

namespace lacuna::query {

class LocalGroups {
 public:
  // A new record's states are a copy of `blank`, which must outlive this.
  LocalGroups(duck::ClientContext& context, duck::Allocator& allocator,
              std::span<const duck::data_t> blank);

  // For each row, the place of its group in records(). It lasts until the next call.
  std::span<const uint32_t> Find(std::span<duck::Vector> keys, size_t count);
  std::span<Record* const> records() const { return records_; }
  // Of each record, so that a merge need not read them all for that.
  std::span<const uint64_t> hashes() const { return hashes_; }
  size_t bytes() const { return pages_.bytes(); }
  // So many records can no longer be found, and only wait to be merged.
  size_t forgotten() const { return known_from_ - first_; }
  void Clear();

 private:
  void Forget();
  void FindByIndex(size_t count);
  void FindByCode(size_t count);
  void FindByValues(std::span<duck::Vector> keys, size_t count);
  // Makes room in `slots_` for so many more.
  void Reserve(size_t count);
  void Make(std::string_view key);

  duck::ClientContext& context_;
  const std::span<const duck::data_t> blank_;
  RecordPages pages_;
  CountedVector<Record*> records_;
  CountedVector<uint64_t> hashes_;
  RowCodes codes_;
  KeyBytes key_bytes_;
  bool has_codes_ = false;
  std::optional<GroupNumbers> by_values_;  // the known records, for rows without codes

  // Records have serial numbers, which go on rising after Clear. A slot that holds one below
  // `known_from_` is empty, so forgetting costs nothing.
  uint32_t first_ = 1;  // of records_[0]
  uint32_t known_from_ = 1;
  CountedVector<uint32_t> slots_;  // by code, or by its hash
  CountedVector<uint64_t> tags_;   // of the known records, if hashed: their codes
  int slot_bits_ = 0;              // if hashed

  std::array<uint32_t, STANDARD_VECTOR_SIZE> found_{};
  std::array<duck::sel_t, STANDARD_VECTOR_SIZE + 1> new_rows_{};
  size_t new_count_ = 0;
};

}  // namespace lacuna::query
