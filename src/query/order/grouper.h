// Numbers rows by their keys, as GROUP BY would tell them apart.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "query/duck.h"

namespace lacuna::query {

// For one thread. Each column is of a type that IsKeyType.
class Grouper {
 public:
  explicit Grouper(size_t columns) : columns_(columns) {}

  // Groups are numbered from 0, as they first occur.
  void Number(std::span<duck::Vector> columns, std::span<uint32_t> groups);
  // By group, bytes that are the same for equal keys in every grouper.
  const std::vector<std::string>& keys() const;
  void Clear();

 private:
  struct Values {
    void Number(duck::Vector& column, std::span<uint32_t> numbers);
    void NumberEach(duck::Vector& column, std::span<uint32_t> numbers);
    uint32_t OfNull();
    uint32_t OfText(const duck::string_t& text);
    uint32_t OfOrdinal(int64_t ordinal);

    std::vector<std::string> keys;
    boost::unordered_flat_map<std::string, uint32_t> by_key;  // of text and null
    boost::unordered_flat_map<int64_t, uint32_t> by_ordinal;
    std::string dictionary;
    std::vector<uint32_t> by_entry;
    // Of this column's values, each after a group of the columns before.
    std::vector<std::string> pair_keys;
    boost::unordered_flat_map<uint64_t, uint32_t> by_pair;
  };

  std::vector<Values> columns_;
};

// Lists rows by group, given each row's. Returns where each group starts, and then the end.
std::vector<uint32_t> ListByGroup(std::span<const uint32_t> groups, size_t group_count,
                                  std::span<uint32_t> rows);

}  // namespace lacuna::query
