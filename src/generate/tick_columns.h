// The columns of the tick table. Parquet's exceptions pass through these calls.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "generate/market.h"

namespace parquet {
class ColumnWriter;
namespace schema {
class Node;
}
}  // namespace parquet

namespace lacuna::generate {

struct ChunkRows {
  uint64_t first = 0;
  uint64_t count = 0;
  bool repeat_first = false;  // every row takes the first one's value
};

struct TickColumn {
  std::shared_ptr<parquet::schema::Node> node;
  bool has_few_values = false;  // so that a dictionary pays
  std::function<void(const Market&, const ChunkRows&, parquet::ColumnWriter&)> write;
};

// Sixteen named columns, then numbered ones. A shorter list is a prefix of a longer one.
std::vector<TickColumn> TickColumns(uint32_t count);

}  // namespace lacuna::generate
