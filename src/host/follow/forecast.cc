#include "host/follow/forecast.h"

#include <algorithm>

#include "format/excerpt.h"

namespace lacuna::host::follow {

std::optional<Leaf> LeafAt(const format::Root& root, uint64_t written_at,
                           const format::Footer& footer, uint32_t place) {
  const std::optional<uint32_t> known = footer.ColumnOf(place);
  if (!known) return std::nullopt;
  const format::FileColumn& stored = footer.columns()[*known];
  for (const format::Column& column : root.columns) {
    if (column.IsStoredAs(stored.name, written_at))
      return Leaf{column.name, place - stored.first_leaf};
  }
  return std::nullopt;
}

bool IsTime(const format::Column& column) { return format::IsTimeType(column.type); }

const format::Column& TimeColumn(const format::Root& root) {
  const auto time = std::ranges::find_if(root.columns, [](const format::Column& column) {
    return !column.partition && IsTime(column);
  });
  return time == root.columns.end() ? root.columns.front() : *time;
}

void AddColumnsUsed(const Forecast& forecast, const format::Root& root,
                    std::vector<std::string>& names) {
  const auto add = [&](const std::string& name) {
    const format::Column* const column = format::FindColumn(root.columns, name);
    if (column != nullptr) format::AddStoredNames(*column, names);
  };
  for (const auto& [leaf, filters] : forecast) {
    add(leaf.column);
    for (const Filter& filter : filters) {
      add(filter.key.name);
      format::AddStoredNames(filter.key, names);
    }
  }
}

bool MayWant(const Forecast& forecast, const format::FileEntry& entry) {
  return std::ranges::any_of(forecast, [&](const auto& wish) {
    return std::ranges::all_of(wish.second, [&](const Filter& filter) {
      return filter.values.MayOverlap(entry.BoundsOf(filter.key));
    });
  });
}

void AddChunks(std::span<const uint32_t> more, std::vector<uint32_t>& chunks) {
  chunks.insert(chunks.end(), more.begin(), more.end());
  std::ranges::sort(chunks);
  chunks.erase(std::ranges::unique(chunks).begin(), chunks.end());
}

std::vector<uint32_t> WantedChunks(const Forecast& forecast, const format::Root& root,
                                   const format::FileEntry& entry, const format::Footer& footer) {
  std::map<uint32_t, std::vector<format::Bounds>> bounds;  // by column id, then row group
  const auto passes = [&](const Filter& filter, uint32_t group) {
    const auto [known, is_new] = bounds.try_emplace(filter.key.id);
    if (is_new) known->second = format::RowGroupBounds(entry, footer, filter.key);
    return filter.values.MayOverlap(known->second[group]);
  };
  std::vector<uint32_t> chunks;
  for (uint32_t place = 0; place < footer.leaf_count(); ++place) {
    const std::optional<Leaf> leaf = LeafAt(root, entry.written_at, footer, place);
    const auto wish = leaf ? forecast.find(*leaf) : forecast.end();
    for (uint32_t group = 0; wish != forecast.end() && group < footer.row_group_count(); ++group) {
      if (std::ranges::all_of(wish->second, [&](auto& filter) { return passes(filter, group); })) {
        chunks.push_back(footer.chunk_index(group, place));
      }
    }
  }
  std::ranges::sort(chunks);
  return chunks;
}

}  // namespace lacuna::host::follow
