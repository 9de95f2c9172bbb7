#include "publish/change/row_parts.h"

#include <algorithm>
#include <array>

#include "publish/deletion/partial_copy.h"
#include "publish/rows/join_rows.h"

namespace lacuna::publish {

Result<RowParts> RowParts::Read(Table& table, const format::FileEntry& file, const Path& temp_dir) {
  LACUNA_ASSIGN(PartialCopy copy, PartialCopy::Open(table, file, temp_dir));
  const format::Footer& footer = copy.footer();
  std::vector<PartRun> runs;
  if (IsMixed(footer)) {
    const auto last = static_cast<uint32_t>(footer.columns().size() - 1);
    LACUNA_TRY(copy.Fetch(std::array{format::ExportColumn{.source = last}}));
    LACUNA_ASSIGN(runs, ReadPartRuns(copy.sealed()));
  } else {
    for (uint32_t group = 0; group < footer.row_group_count(); ++group)
      runs.push_back({group, footer.rows(group)});
  }
  RowParts parts;
  parts.footer_ = copy.sealed().footer;
  parts.names_ = format::PublishedNames(file.name, footer);
  parts.names_.push_back(file.name);  // for a value that no part has
  for (uint64_t end = 0; const PartRun& run : runs) {
    parts.values_.push_back(std::min(run.value, static_cast<uint32_t>(parts.names_.size() - 1)));
    parts.ends_.push_back(end += run.rows);
  }
  return parts;
}

const std::string& RowParts::NameOf(uint64_t row) const {
  return names_[values_.at(std::ranges::upper_bound(ends_, row) - ends_.begin())];
}

std::optional<uint64_t> RowParts::FirstRowOf(const std::string& name) const {
  for (uint64_t i = 0, first = 0; i < ends_.size(); first = ends_[i++]) {
    if (names_[values_[i]] == name) return first;
  }
  return std::nullopt;
}

Result<format::Marks> RowParts::RowsOf(std::span<const Part> parts) const {
  LACUNA_ASSIGN(const std::vector<Part> found, FindParts(*footer_, parts));
  std::vector<bool> is_theirs(names_.size());
  for (const Part& part : found)
    std::fill_n(is_theirs.begin() + part.first_row_group, part.row_groups, true);
  std::vector<format::Marks::Run> rows;
  for (uint64_t i = 0, first = 0; i < ends_.size(); first = ends_[i++]) {
    if (is_theirs[values_[i]]) rows.push_back({first, ends_[i] - first});
  }
  return format::Marks::OfRuns(std::move(rows));
}

Result<format::Marks> LiveRowsOf(Table& table, const format::FileEntry& merged,
                                 std::span<const Part> parts, const Path& temp_dir) {
  LACUNA_ASSIGN(const RowParts all, RowParts::Read(table, merged, temp_dir));
  LACUNA_ASSIGN(const format::Marks rows, all.RowsOf(parts));
  return rows.AfterErasing(merged.marks);
}

}  // namespace lacuna::publish
