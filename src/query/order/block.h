// The rows of one row group or so, in memory, in runs that are each in order.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "duckdb/execution/expression_executor.hpp"
#include "query/order/grouper.h"
#include "query/order/key_columns.h"

namespace lacuna::query {

// What blocks keep of an operator's input.
struct BlockShape {
  // A guess, which allows for some text.
  uint64_t RowBytes() const;

  duck::vector<ExpressionPtr> groups;
  duck::vector<duck::BoundOrderByNode> order;
  duck::vector<ExpressionPtr> values;
};

uint64_t GuessBytes(const duck::LogicalType& type);

struct Block {
  Block() = default;
  Block(duck::Allocator& allocator, const BlockShape& shape);

  size_t size() const { return keys.size(); }
  // These are as a Column's.
  uint64_t bytes() const;
  void ShedText();
  void Reserve(size_t rows);
  void AppendFrom(const Block& other, size_t begin, size_t end);
  void Arrange(std::span<const uint32_t> rows);

  KeyColumns keys;
  std::vector<Column> values;
};

// A block with each group's rows together, and in order. Rows that tie stand as they came.
struct GroupedBlock {
  Block block;
  std::vector<std::string> groups;  // as Grouper::keys()
  std::vector<uint32_t> starts;     // of each group, and then the end
  size_t shuffled_rows = 0;         // of the largest group that came in nothing like its order
  RowList arrivals;                 // For each row, its place as it came. Empty if none has moved.
};

// 0, 1, 2 and so on.
RowList AllRows(duck::Allocator& allocator, size_t count);
// For each row, its place in `order`.
RowList Inverse(duck::Allocator& allocator, std::span<const uint32_t> order);

// Makes one block after another. For one thread. `shape` must outlive it.
class BlockBuilder {
 public:
  BlockBuilder(duck::ClientContext& context, const BlockShape& shape);

  // The block will have no more rows than this.
  void Expect(size_t rows) { expected_rows_ = rows; }
  void Add(duck::DataChunk& rows);
  size_t size() const { return block_.size(); }
  // With its rows as they came.
  Block Take();
  // It must have a row.
  GroupedBlock TakeGrouped();

 private:
  duck::Allocator& allocator_;
  const BlockShape& shape_;
  duck::ExpressionExecutor executor_;
  duck::DataChunk computed_;
  Grouper grouper_;
  std::vector<uint32_t> groups_;  // by row
  Block block_;
  size_t expected_rows_ = 0;
};

}  // namespace lacuna::query
