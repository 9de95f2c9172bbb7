#include "host/follow/live_columns.h"

#include <algorithm>
#include <ranges>

#include "format/token.h"

namespace lacuna::host::follow {
namespace {

// As with a habit, a query that reads less than this share of the new rows fetches them itself.
constexpr uint64_t kShareOfNewRows = 3;

// Counts from the last file back, and stops once it has enough.
bool ReadsAtLeast(uint64_t rows, std::span<const ChunksRead> reads, const FindFooter& excerpts) {
  uint64_t counted = 0;
  for (const ChunksRead& read : std::views::reverse(reads)) {
    const format::FooterPtr footer = excerpts(read.file);
    if (!footer) continue;
    std::set<uint32_t> groups;
    for (const uint32_t index : read.chunks) groups.insert(index / footer->leaf_count());
    for (const uint32_t group : groups) counted += footer->rows(group);
    if (counted >= rows) return true;
  }
  return false;
}

}  // namespace

bool LiveColumns::Observe(const format::Root& root, std::span<const ChunksRead> reads,
                          const FindFooter& excerpts, Deadline now) {
  std::erase_if(columns_, [&](const auto& entry) { return now - entry.second.read_at > kMemory; });
  const format::FooterPtr last = reads.empty() ? nullptr : excerpts(reads.back().file);
  if (!last) return false;
  std::set<std::string> names;
  for (const uint32_t index : reads.back().chunks) {
    if (const auto place = last->ColumnOf(index)) {
      names.insert(format::FoldCase(last->columns()[*place].name));
    }
  }
  const uint64_t rows = root.tree.summary.rows;
  std::map<uint64_t, bool> reads_enough;  // Columns are mostly read together.
  for (const std::string& name : names) {
    const auto [entry, is_first] = columns_.try_emplace(name);
    Column& column = entry->second;
    if (!is_first && (rows == column.table_rows || last->id() == column.last_file)) continue;
    if (!is_first && rows > column.table_rows) {
      const uint64_t least = (rows - column.table_rows) / kShareOfNewRows;
      if (!reads_enough.contains(least)) reads_enough[least] = ReadsAtLeast(least, reads, excerpts);
      if (reads_enough[least]) column.wanted_until = now + kMemory;
    }
    column = {rows, last->id(), now, column.wanted_until};
  }
  return std::ranges::all_of(names, [&](auto& name) { return now < columns_[name].wanted_until; });
}

std::set<std::string> LiveColumns::Wanted(Deadline now) const {
  std::set<std::string> names;
  for (const auto& [name, column] : columns_) {
    if (now < column.wanted_until) names.insert(name);
  }
  return names;
}

}  // namespace lacuna::host::follow
