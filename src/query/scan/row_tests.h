// The separate tests that a scan's rows must all pass, each with the columns that it needs.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "duckdb/execution/expression_executor.hpp"
#include "query/scan/row_group_reader.h"
#include "query/scan/scan_shape.h"

namespace lacuna::query {

struct RowTest {
  Condition condition;
  std::vector<size_t> slots;     // ascending
  std::optional<size_t> filter;  // its place among the shape's, unless it is one of the conditions
  // If it has one slot, and holds only for some listed values of it: their format::BloomKeys.
  std::optional<boost::unordered_flat_set<uint64_t>> keys;

  bool IsOpenIn(const RowGroup& row_group) const { return !filter || !row_group.Proves(*filter); }
};

using RowTests = std::vector<const RowTest*>;

// It leaves out conditions that would take too long to evaluate.
std::vector<RowTest> TestsOf(duck::ClientContext& context, const ScanShape& shape);

// The shape that reads only what these tests need. It has those that are conditions as its own.
ScanShape ShapeForTests(ScanShape shape, const RowTests& tests);

// For each row group, whether its bounds all but show that some row passes. The least and greatest
// numbers of a column occur in it, so that is so if only one column is in doubt and either passes.
std::vector<bool> PassAtAnEnd(duck::ClientContext& context, const ScanShape& shape,
                              std::span<const RowTest> tests, std::span<const RowGroup> row_groups);

// For one thread.
class RowTester {
 public:
  // `shape` is that of ShapeForTests. The tests must outlive this.
  RowTester(duck::ClientContext& context, ScanShape shape, const RowTests& tests);

  // False only if no row passes. It throws what a test does, and is then of no more use.
  bool MayHaveMatch(const RowGroup& row_group, std::shared_ptr<SharedFill> fill);

 private:
  bool AnyPasses(duck::DataChunk& rows);

  ScanShape shape_;
  RowGroupReader reader_;
  std::vector<std::unique_ptr<duck::ExpressionExecutor>> executors_;
  RowTests by_keys_;
  std::vector<uint64_t> keys_;
};

}  // namespace lacuna::query
