// Makes a scan's units of work where rows of several row groups lie among each other.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "query/scan/scan_shape.h"

namespace lacuna::query {

// Rows that are neighbours in one of some row groups, and in the table.
struct Snippet {
  size_t source = 0;
  format::Marks::Run rows;  // among the live ones of that row group
  uint64_t number = 0;
};

// Shares snippets, which are in the table's order, out among units. A reader holds a unit's rows in
// memory, except for those of the source `host`, which must be in their stored order.
std::vector<std::span<const Snippet>> CutIntoUnits(std::span<const Snippet> snippets, size_t host);

// It is a braid unless a row group with more marks will do.
RowGroup MakeUnit(std::span<const Snippet> snippets, std::span<const RowGroup> sources);

// The number after that of its last row. Other units may have rows in between.
uint64_t EndOf(const RowGroup& unit);

// Into the table's order, with each row once.
void SortAndDeduplicate(std::vector<RowGroup>& row_groups);

// A unit that is no braid is its own.
const RowGroup& LargestStrand(const RowGroup& unit);
std::vector<RowGroup> LargestStrands(std::span<const RowGroup> units);

// With the strands of each braid in its place.
std::vector<RowGroup> Unbraided(std::span<const RowGroup> row_groups);

}  // namespace lacuna::query
