#pragma once

#include <algorithm>
#include <string>

#include "format/excerpt.h"
#include "format/file_entry.h"
#include "format/footer.h"
#include "format/merge.h"
#include "format/outline.h"
#include "format/parquet/relocate.h"
#include "format/parts.h"

namespace lacuna::format {

// Cuts each of the first columns out of a footer or an excerpt, and joins them again.
inline void UseExcerpts(const FooterPtr& from) {
  constexpr size_t kColumnsMax = 8;
  FooterPtr joined = CutExcerpt(from, {});
  for (uint32_t column = 0; column < std::min(from->columns().size(), kColumnsMax); ++column) {
    const FileColumn& stored = from->columns()[column];
    // That name also asks for the list of parts, so a host would fetch the whole footer.
    if (stored.name == kPartsListName && !from->whole()) continue;
    joined = JoinExcerpts(joined, CutExcerpt(from, {&stored.name, 1}));
    LACUNA_CHECK(Covers(*joined, {&stored.name, 1}));
    LACUNA_CHECK(from->bounds(column).size() == joined->row_group_count());
    for (uint32_t row_group = 0; row_group < from->row_group_count(); ++row_group) {
      LACUNA_CHECK(joined->sketch(row_group) == from->sketch(row_group));
      const uint32_t index =
          from->chunk_index(row_group, stored.first_leaf + stored.leaf_count - 1);
      LACUNA_CHECK(joined->chunk(index) == from->chunk(index));
      LACUNA_CHECK(joined->chunk_encoding(index) == from->chunk_encoding(index));
    }
  }
}

// Does with a footer all that hosts and publishers do, since much of it is decoded late.
inline void UseFooter(const FooterPtr& footer) {
  UseExcerpts(footer);
  const FooterParts parts(*footer);
  std::vector<std::string> names = {"absent"};
  if (!footer->columns().empty()) names.push_back(footer->columns().back().name);
  std::erase(names, kPartsListName);
  UseExcerpts(CheckProof(parts.Prove(names), footer->id(), parts.outline(), names).value());
  std::string moved;
  for (uint32_t index = 0; index < footer->chunk_count(); ++index) {
    const Chunk chunk = footer->chunk(index);
    LACUNA_CHECK(chunk.offset + chunk.length <= footer->footer_offset());
    AppendMovedChunk(*footer, index, uint64_t{1} << 40U, moved);
  }
  std::vector<Column> columns;
  for (uint32_t id = 0; id < footer->columns().size(); ++id) {
    LACUNA_CHECK(footer->bounds(id).size() == footer->row_group_count());
    LACUNA_CHECK(!footer->column_schema_thrift(id).empty());
    columns.push_back(
        {id, footer->columns()[id].name, id % 2 == 0 ? "DECIMAL(38,9)" : "DOUBLE", 1});
  }
  LACUNA_CHECK(DescribeFile("name", *footer, columns, 1).stored_rows == footer->rows());
  if (const Result<FooterPtr> merged = MergeFooters({{footer, footer}}); merged.ok()) {
    LACUNA_CHECK(merged.value()->chunk_count() == 2 * footer->chunk_count());
  }
}

}  // namespace lacuna::format
