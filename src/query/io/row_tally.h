// What is remembered of rows that were sent, to know them when their query runs again.
#pragma once

#include <cstdint>
#include <numeric>

#include "query/duck.h"

namespace lacuna::query {

struct RowTally {
  static RowTally Of(duck::DataChunk& rows) {
    duck::Vector hashes(duck::LogicalType::HASH);
    rows.Hash(hashes);
    hashes.Flatten(rows.size());
    const auto* first = duck::FlatVector::GetData<duck::hash_t>(hashes);
    // The engine does not mix in a row's last column, so two rows could swap theirs unseen.
    const auto add = [](uint64_t sum, duck::hash_t row) { return sum + duck::Hash(row); };
    return {rows.size(), std::accumulate(first, first + rows.size(), uint64_t{0}, add)};
  }

  void operator+=(const RowTally& more) {
    rows += more.rows;
    hashes += more.hashes;
  }
  bool operator==(const RowTally&) const = default;

  uint64_t rows = 0;
  uint64_t hashes = 0;
};

}  // namespace lacuna::query
