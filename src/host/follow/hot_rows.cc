#include "host/follow/hot_rows.h"

#include <algorithm>
#include <unordered_set>
#include <utility>

#include "format/excerpt.h"

namespace lacuna::host::follow {
namespace {

// After a day is sorted by symbol, each hour's rows lie in all of its row groups.
constexpr uint64_t kGrowthMax = 32;

}  // namespace

uint64_t BytesOf(std::span<const format::FileChunks> needs) {
  uint64_t bytes = 0;
  for (const format::FileChunks& file : needs) {
    for (const uint32_t index : file.chunks) bytes += file.footer->chunk_range(index).length;
  }
  return bytes;
}

HotRows::HotRows(mirror::Mirror& mirror, const Predictor& predictor,
                 std::span<const format::FileEntry> old_files) {
  const format::Root& root = *predictor.root();
  if (root.columns.empty()) return;
  time_column_ = TimeColumn(root).name;
  std::vector<std::string> time_names;
  format::AddStoredNames(TimeColumn(root), time_names);
  for (const format::FileEntry& entry : old_files) {
    const mirror::FileUses held = mirror.Uses(root.table, entry.id);
    if (held.chunks.empty()) continue;
    const format::Footer& footer = *held.footer;
    const format::FooterPtr timed = mirror.GetExcerpt(root.table, entry.id, time_names);
    const std::vector<format::Bounds> times =
        timed ? RowGroupBounds(entry, *timed, TimeColumn(root))
              : std::vector(footer.row_group_count(), entry.BoundsOf(TimeColumn(root)));
    std::map<uint32_t, std::optional<Leaf>> leaves;
    for (const auto& [index, uses] : held.chunks) {
      const auto [place, is_new] = leaves.try_emplace(index % footer.leaf_count());
      if (is_new) place->second = LeafAt(root, entry.written_at, footer, place->first);
      const std::optional<Leaf>& leaf = place->second;
      if (!leaf || !predictor.IsHot(entry.id, *leaf, uses)) continue;
      if (!filters_.contains(*leaf)) filters_[*leaf] = predictor.FiltersOf(*leaf);
      const format::Chunk chunk = footer.chunk(index);
      chunks_.push_back({*leaf, chunk.sha256, times[index / footer.leaf_count()]});
      times_.Add(chunks_.back().times);
      bytes_left_ += kGrowthMax * chunk.length;
    }
  }
}

bool HotRows::MayBeIn(const format::Root& root, const format::FileEntry& file) const {
  const format::Column* time = format::FindColumn(root.columns, time_column_);
  return time != nullptr && times_.MayOverlap(file.BoundsOf(*time));
}

std::vector<format::FileChunks> HotRows::FindIn(const format::Root& root,
                                                std::span<const NewFile> files) {
  const format::Column* time = format::FindColumn(root.columns, time_column_);
  if (time == nullptr) return {};
  Forecast hot_columns;
  std::unordered_set<Digest> hot;
  for (const HotChunk& chunk : chunks_) {
    hot_columns.try_emplace(chunk.leaf);
    hot.insert(chunk.sha256);
  }
  std::vector<format::FileChunks> found;
  std::unordered_set<Digest> kept;
  for (const auto& [entry, footer] : files) {
    found.push_back({root.table, footer, {}});
    for (const uint32_t index : WantedChunks(hot_columns, root, entry, *footer)) {
      const Digest sha256 = footer->chunk(index).sha256;
      if (!hot.contains(sha256)) continue;
      kept.insert(sha256);
      found.back().chunks.push_back(index);
    }
  }

  Forecast lost;
  for (const HotChunk& chunk : chunks_) {
    if (kept.contains(chunk.sha256)) continue;
    const auto [wish, is_new] = lost.try_emplace(chunk.leaf);
    if (is_new) {
      for (const Filter& filter : filters_.at(chunk.leaf)) {
        const format::Column* key = format::FindColumn(root.columns, filter.key.name);
        if (key != nullptr) wish->second.push_back({*key, filter.values});
      }
      wish->second.push_back({*time, {}});
    }
    wish->second.back().values.Add(chunk.times);
  }
  for (size_t i = 0; i < files.size(); ++i) {
    AddChunks(WantedChunks(lost, root, files[i].entry, *files[i].footer), found[i].chunks);
    const uint64_t bytes = BytesOf({&found[i], 1});
    if (bytes > bytes_left_) found[i].chunks.clear();
    bytes_left_ -= std::min(bytes, bytes_left_);
  }
  std::erase_if(found, [](const format::FileChunks& file) { return file.chunks.empty(); });
  return found;
}

}  // namespace lacuna::host::follow
