// A partial: the groups of some rows, each with the engine's own states of a recipe's aggregates.
// It is plain bytes, which only this build can read.
#pragma once

#include <cstdint>
#include <string>

#include "query/duck.h"
#include "query/groups/group_table.h"
#include "query/reuse/recipe.h"

namespace lacuna::query {

uint64_t GroupsIn(const std::string& partial);

// Makes one partial at a time. The same calls always give the same one. For one thread.
class Accumulator {
 public:
  // `recipe` must outlive it.
  Accumulator(duck::ClientContext& context, const Recipe& recipe);

  // Takes rows of the recipe's scan that have passed its filters.
  void Add(duck::DataChunk& rows) { table_.Add(rows); }
  // Takes a partial of rows that come after all that it has.
  void Merge(const std::string& partial);
  uint64_t groups() const { return table_.size(); }
  std::string Finish();
  // Starts another partial.
  void Clear() { table_.Clear(); }

  // The aggregate's result for the rows of a partial: its groups, if any, and then its values.
  duck::unique_ptr<duck::ColumnDataCollection> Finalize(const std::string& partial);

 private:
  // Fills `keys_` with each batch in turn, and calls `visit` with its states, by aggregate.
  template <typename Visit>
  void ForEachBatch(const std::string& partial, const Visit& visit);

  duck::ClientContext& context_;
  const Recipe& recipe_;
  GroupTable table_;
  duck::DataChunk keys_;
};

}  // namespace lacuna::query
