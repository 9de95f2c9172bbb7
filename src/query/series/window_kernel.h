// One call of a window function, computed from each partition's rows as they come in order.
#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <span>

#include "duckdb/planner/expression/bound_window_expression.hpp"
#include "duckdb/storage/arena_allocator.hpp"
#include "query/duck.h"

namespace lacuna::query {

// Flat values of a type that is not nested.
struct FlatValues {
  duck::data_ptr_t data = nullptr;
  bool* nulls = nullptr;  // may be absent if no value is null

  template <typename T>
  T* As() const {
    return reinterpret_cast<T*>(data);
  }
  bool IsNull(size_t row) const { return nulls != nullptr && nulls[row]; }
};

// The next rows of one partition, in the window's order: one at least, and perhaps millions. Peers
// are never in two stretches. Nothing in it outlives the call, not even the text of an argument.
struct Stretch {
  size_t rows = 0;
  std::span<const FlatValues> arguments;
  const bool* is_peer = nullptr;         // of the row before; only with `needs_peers`
  FlatValues results;                    // Its `nulls` are there, and all false.
  duck::ArenaAllocator* text = nullptr;  // for results' text that is not from this stretch
  int64_t place = 0;                     // how many rows the partition has before it
};

// Immutable. Many partitions are under way at once, each on any thread, but on one at a time.
class WindowKernel {
 public:
  // What a partition's earlier rows mean for its later ones.
  struct State {
    virtual ~State() = default;
  };

  virtual ~WindowKernel() = default;

  virtual std::unique_ptr<State> NewState() const = 0;
  // Gives each row its result.
  virtual void Run(State& state, const Stretch& stretch) const = 0;
  // A row such that no later stretch depends on any before it: a new state that is run on the rest
  // of this stretch may take the old one's place. It lets threads share one partition.
  virtual std::optional<size_t> FirstRowStillNeeded(const Stretch& /*stretch*/) const { return {}; }

  duck::vector<ExpressionPtr> arguments;  // over the window's input
  bool needs_peers = false;
  // Rows beyond a row's peers matter to it. A stretch is then always a whole partition.
  bool looks_ahead = false;
};

// Null for a call that is left to the engine. Its columns may be bindings or references.
std::unique_ptr<WindowKernel> MakeWindowKernel(duck::ClientContext& context,
                                               const duck::BoundWindowExpression& call);

}  // namespace lacuna::query
