// What one scan of a table reads, and the row groups in which it reads it.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "duckdb/common/column_index.hpp"
#include "duckdb/planner/table_filter.hpp"
#include "format/tree/tree.h"
#include "query/duck.h"
#include "query/query_state.h"

namespace lacuna::query {

// A column that no SQL can name, with each row's number in the table's order.
inline constexpr duck::column_t kRowNumberColumn = (duck::column_t{1} << 63) + 1000;

// A column that `*` leaves out, with the name of the file that each row was published in.
inline constexpr duck::column_t kFileNameColumn = kRowNumberColumn + 1;
inline constexpr const char* kFileNameColumnName = "_file";

// A column that a scan reads. The scan's expressions refer to these by position.
struct Slot {
  // Null for row numbers, and for DuckDB's placeholder in a scan of no column.
  const format::Column* column = nullptr;
  duck::LogicalType type;
  duck::vector<duck::ColumnIndex> fields;  // the parts of a struct that are used; empty for all
  bool output = false;                     // its stored values are used above the scan
  bool row_numbers = false;
  bool file_names = false;  // its `column` is none of the table's: see file_names.h
};

struct SlotFilter {
  size_t slot = 0;
  std::shared_ptr<const duck::TableFilter> filter;

  // DuckDB gives some filters only as hints for pruning, and applies them itself.
  bool enforced() const { return filter->filter_type != duck::TableFilterType::OPTIONAL_FILTER; }
};

using Condition = std::shared_ptr<const duck::Expression>;

// One file as a scan sees it.
struct ScanFile {
  format::TreeNode node;
  format::FooterPtr footer;
  // For each slot, the place in footer->columns() that supplies it, if one does. There is one more,
  // for row numbers, which a scan may gain after its row groups are listed.
  std::vector<std::optional<uint32_t>> columns;
  // If a slot has file names: format::PublishedNames.
  std::vector<std::string> published_names;
};

// A fill that brought some of a row group's columns before the others, to test them: see sift.h.
struct EarlyFill {
  std::shared_ptr<SharedFill> fill;
  size_t file = 0;                                   // as RowGroup::fill_file
  std::shared_ptr<const std::vector<size_t>> slots;  // ascending
};

// The unit of a scan's work. Where corrected rows stand among others it is a *braid*: it has no
// file, and its *strands* each have some rows of one stored row group.
struct RowGroup {
  // Null for a run of rows that all match and of which no column is used.
  std::shared_ptr<const ScanFile> file;
  uint32_t index = 0;
  uint64_t first_row = 0;       // in the version
  uint64_t rows = 0;            // at least one. Neither this nor `first_row` counts marked rows.
  uint64_t proven_filters = 0;  // bit i: the bounds show that every row passes filter i
  bool all_match = false;       // the same for all filters and conditions
  bool defers_proven = false;   // its fill has only the chunks that are decoded
  size_t fill_file = 0;         // the file's place in the fill that has its chunks
  bool ruled_out = false;       // none of its rows is wanted, so it has no chunks and gives no rows
  std::vector<EarlyFill> early_fills;
  format::Marks marks;  // numbered from its first stored row
  std::vector<RowGroup> strands;
  // Of a strand: its rows' numbers in the version, in their stored order. `first_row` is the least.
  std::shared_ptr<const std::vector<format::Marks::Run>> numbers;

  // Its strands, or else itself.
  std::span<RowGroup> stored() { return strands.empty() ? std::span(this, 1) : strands; }
  std::span<const RowGroup> stored() const {
    return strands.empty() ? std::span(this, 1) : strands;
  }
  // Null if the slot's chunks come with the row group's wave.
  const EarlyFill* EarlyFillOf(size_t slot) const;
  bool Proves(size_t filter) const { return filter < 64 && ((proven_filters >> filter) & 1) != 0; }
};

struct ScanShape {
  // `outputs` lists the slots that are used above the scan; empty means all.
  ScanShape(std::shared_ptr<const Table> scanned, const duck::vector<duck::ColumnIndex>& columns,
            const duck::vector<duck::idx_t>& outputs);

  // Leaves no slot as an output, and no chunk to be fetched unless it is decoded.
  void DropOutputs();
  bool HasOutputs() const;
  bool HasFileNames() const;

  bool Decodes(const RowGroup& row_group, size_t slot) const;
  // Calls `visit` with each leaf of `file` that the slot is decoded from, in order.
  void ForEachLeaf(const ScanFile& file, size_t slot,
                   const std::function<void(uint32_t)>& visit) const;
  // Whether ForEachLeaf leaves out the unused fields of a struct.
  bool SkipsFields(const ScanFile& file, size_t slot) const;
  // Appends the indexes of the chunks that are fetched for one of RowGroup::stored(), in no order.
  void AppendChunks(const RowGroup& row_group, std::vector<uint32_t>& chunks) const;

  std::shared_ptr<const Table> table;
  std::vector<Slot> slots;
  std::vector<SlotFilter> filters;
  // Rows that fail these are dropped above the scan, so it may leave them out.
  std::vector<Condition> conditions;
  uint64_t unused_rows = 0;  // at the table's start: they are counted, and may be given as nulls
  // A column whose filter the bounds prove is not decoded. It is fetched, now or later, so that a
  // host that has answered for a day can answer for any hour of it while cut off.
  bool fetches_proven_filters = true;
};

}  // namespace lacuna::query
