// A re-sort of files among whose rows corrected ones stand. Those are sorted with the others, from
// their places, though their own files may stay as they are.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "base/hash.h"
#include "publish/moved/weaver.h"

namespace lacuna::publish {

// The places of each merge's inputs among ListedRows::files, ascending.
using MergeInputs = std::vector<std::vector<size_t>>;

// What one merge sorts. The rows that stand among its inputs come first, in order. The rest are
// stored in its inputs and stand elsewhere.
struct SortedRows {
  std::vector<Slice> slices;
  size_t standing = 0;

  bool has_moves() const;
};
std::vector<SortedRows> RowsOfSorts(const format::Root& root, const ListedRows& listed,
                                    const MergeInputs& merges);

// Where a sort has put the moved ones among those rows.
struct Landings {
  struct Row {
    uint64_t place = 0;   // through the slices
    uint64_t offset = 0;  // So many of the output's rows come before it.
  };
  std::vector<Row> rows;  // in the new order
  // Equal for versions in which they hold.
  Digest shape;
};
Digest ShapeOf(const SortedRows& rows, std::span<const size_t> inputs);

// Gives `sink` the inputs' live rows, numbered through them all, in their new order.
Result<Landings> SortWithMoves(Weaver& weaver, const format::Root& root, const ListedRows& listed,
                               std::span<const size_t> inputs, const SortedRows& rows,
                               const SortOrder& order, const Workspace& workspace,
                               const std::function<Status(std::span<const uint64_t>)>& sink);

// Once each merge's output has the place of its first input. `landings` are by merge, like `rows`.
format::Moves::Builder MovesAfterSorts(const ListedRows& listed, const MergeInputs& merges,
                                       std::span<const SortedRows> rows,
                                       std::span<const Landings> landings);

}  // namespace lacuna::publish
