// Gives each distinct key a number, looking each entry of a Parquet dictionary up only once.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <functional>
#include <limits>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "duckdb/storage/arena_allocator.hpp"
#include "query/counted.h"

namespace lacuna::query {

// For a key that has a null, or is not known.
inline constexpr uint32_t kNoKey = std::numeric_limits<uint32_t>::max();

// Numbers count from 0. Find may be called from several threads, once nothing more is added.
class KeyNumbers {
 public:
  explicit KeyNumbers(duck::Allocator& allocator)
      : bytes_(allocator), numbers_(Numbers::allocator_type(allocator)), keys_(allocator) {}

  uint32_t Add(std::string_view key);
  uint32_t Find(std::string_view key) const;
  // By number.
  std::span<const std::string_view> keys() const { return keys_; }

 private:
  using Numbers =
      boost::unordered_flat_map<std::string_view, uint32_t, boost::hash<std::string_view>,
                                std::equal_to<>,
                                CountedAllocator<std::pair<const std::string_view, uint32_t>>>;

  duck::ArenaAllocator bytes_;
  Numbers numbers_;
  CountedVector<std::string_view> keys_;
};

// Reads the keys of one stream of rows. For one thread.
class KeyReader {
 public:
  // Gives the number of the key that `row` has. It must always give a key the same.
  using Lookup = std::function<uint32_t(std::string_view key, size_t row)>;

  // A key is the columns of `values` from `first` up to `end`. The result lasts until the next
  // call.
  std::span<const uint32_t> Read(duck::DataChunk& values, size_t first, size_t end,
                                 const Lookup& lookup);

 private:
  bool OpenDictionary(duck::Vector& column);

  std::string dictionary_;
  std::vector<uint32_t> by_entry_;
  std::vector<uint32_t> by_row_;
};

}  // namespace lacuna::query
