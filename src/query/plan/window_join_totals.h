// Aggregates over each window of a window join, without a pair for each of its rows.
#pragma once

#include <deque>
#include <span>
#include <vector>

#include "query/plan/window_join_pairs.h"
#include "query/series/states.h"

namespace lacuna::query {

// For the aggregates that read only right rows: their states for each few entries of the index,
// for each eight of those, and so on. Immutable.
class StateTree {
 public:
  StateTree(duck::ClientContext& context, const WindowJoinSpec& spec, const AsofIndex& index);

  // By level. Empty for an aggregate that has to see each pair.
  std::span<const States> Of(size_t aggregate) const { return levels_[aggregate]; }
  size_t leaf_entries() const { return leaf_entries_; }

 private:
  void Build(duck::ClientContext& context, const WindowJoinSpec& spec, const AsofIndex& index);

  std::vector<std::vector<States>> levels_;
  size_t leaf_entries_ = 0;
};

// Adds pairs and states to the states of one aggregate. For one thread.
class Adder {
 public:
  Adder(duck::ClientContext& context, const duck::Expression& aggregate);

  // Adds each pair to the state that its left row numbers.
  void Add(WindowPairs& pairs, const States& states);
  // It may wait for Flush.
  void Merge(duck::data_ptr_t source, duck::data_ptr_t target);
  void Flush();

 private:
  const duck::BoundAggregateExpression& call_;
  duck::ArenaAllocator arena_;
  duck::ExpressionExecutor arguments_;
  duck::ExpressionExecutor filter_;
  duck::DataChunk values_;
  duck::Vector sources_{duck::LogicalType::POINTER};
  duck::Vector targets_{duck::LogicalType::POINTER};
  size_t waiting_ = 0;
};

// For one thread.
class WindowTotals {
 public:
  WindowTotals(duck::ClientContext& context, const WindowJoinSpec& spec, const AsofIndex& index,
               const StateTree& tree);

  // Starts afresh, with a state for each left row. Marks in `matched` the rows that have a pair.
  void AddWindows(duck::DataChunk& left, std::span<const WindowPiece> windows,
                  std::span<bool> matched);
  // These have no entries.
  void AddUnmatched(duck::DataChunk& left, std::span<const WindowPiece> pieces);
  // By aggregate, and then by left row.
  std::span<const States> states() const { return states_; }

 private:
  void UseTree(const WindowPiece& window);

  const WindowJoinSpec& spec_;
  const AsofIndex& index_;
  const StateTree& tree_;
  WindowPairs pairs_;
  std::deque<Adder> adders_;
  std::vector<States> states_;
  std::vector<size_t> in_tree_;  // which aggregates
  std::vector<size_t> by_pairs_;
  std::vector<WindowPiece> edges_;  // what the tree leaves of the windows
};

}  // namespace lacuna::query
