// The pairs of rows that a window join makes.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "duckdb/execution/expression_executor.hpp"
#include "query/plan/asof_index.h"
#include "query/series/windows.h"

namespace lacuna::query {

inline bool MakesPairs(duck::JoinType type) {
  return type == duck::JoinType::INNER || type == duck::JoinType::LEFT;
}

// All that the operator needs to know. A pair has the columns `left_columns` of a left row, and
// then the columns `right_columns` of a right one.
struct WindowJoinSpec {
  duck::JoinType type = duck::JoinType::INNER;  // or LEFT, SEMI or ANTI
  WindowEnds ends;
  duck::vector<ExpressionPtr> windows;  // over a left row: the keys, the start and the end
  duck::vector<ExpressionPtr> points;   // over a right row: the keys and the time
  ExpressionPtr order;                  // over a right row, as in row_order.h
  std::shared_ptr<WindowCover> cover;   // if the left side runs first

  duck::vector<duck::idx_t> left_columns;
  duck::vector<duck::idx_t> right_columns;
  duck::vector<duck::LogicalType> pair_types;
  ExpressionPtr condition;  // that a pair must also meet, if any

  // What it gives, from the fewest to the most.
  enum class Rows : uint8_t {
    kLeftRows,
    kEnds,         // at least the pairs at each window's first and last times
    kPresentEnds,  // and for each right column, those among the rows where it is not null
    kPairs,
  };
  Rows rows = Rows::kPairs;
  // The ends also take in each window's first and last rows by each of these, as in PlaceTree.
  duck::vector<ExpressionPtr> places;
  // Each row has these columns of the left row or the pair, and then the state of each aggregate
  // over all the left row's pairs. Those are null in all but one of its rows.
  duck::vector<duck::idx_t> outputs;
  duck::vector<ExpressionPtr> aggregates;
};

// The index holds a nested value as its sort key.
duck::Vector AsIndexed(duck::Vector& column, size_t rows);

// Some of the right rows in one left row's window.
struct WindowPiece {
  duck::sel_t row;
  std::span<const AsofIndex::Entry> entries;
};

// Goes through the pairs of some pieces, a chunk at a time. For one thread.
class WindowPairs {
 public:
  WindowPairs(duck::ClientContext& context, const WindowJoinSpec& spec, const AsofIndex& index);

  // Both must last while it goes. A piece without entries stands for a right row of nulls, and then
  // all must be so. Without `left`, the left columns have no meaning.
  void Start(duck::DataChunk* left, std::span<const WindowPiece> pieces);
  // Returns false at the end.
  bool Next();

  duck::DataChunk pairs;
  duck::SelectionVector rows;  // the left row of each

 private:
  void Fill();
  void Filter();

  const WindowJoinSpec& spec_;
  const AsofIndex& index_;
  duck::ExpressionExecutor condition_;
  duck::DataChunk* left_ = nullptr;
  std::span<const WindowPiece> pieces_;
  size_t done_ = 0;  // entries of the first piece
  std::vector<const AsofIndex::Entry*> entries_;
};

}  // namespace lacuna::query
