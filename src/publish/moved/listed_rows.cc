#include "publish/moved/listed_rows.h"

#include <algorithm>

#include "format/moves/move_pages.h"

namespace lacuna::publish {

Result<ListedRows> ListedRows::Load(const format::Tree& tree, format::PageSource& pages) {
  ListedRows all;
  LACUNA_ASSIGN(all.files, format::ListFiles(tree, pages));
  for (const format::FileEntry& file : all.files) {
    all.places.emplace(file.name, all.places.size());
    all.starts.push_back(all.starts.back() + file.live_rows());
  }
  LACUNA_ASSIGN(all.moves, format::LoadMoves(tree, pages));
  LACUNA_ASSIGN(const auto homes, format::FindFiles(tree, pages, all.moves.homes()));
  for (const std::optional<format::NamedFile>& home : homes)
    all.holders.push_back(home ? std::optional(all.places.at(home->entry.name)) : std::nullopt);
  for (const auto& [rows, number, move] : all.moves.StretchesAt({0, all.starts.back()})) {
    for (uint64_t first = rows.first; first < rows.end(); first += all.slices.back().rows.count) {
      const size_t file = all.FileAt(first);
      const uint64_t end = std::min(rows.end(), all.starts[file + 1]);
      all.slices.push_back({file, {first - all.starts[file], end - first}, move});
    }
  }
  return all;
}

size_t ListedRows::FileAt(uint64_t index) const {
  return std::ranges::upper_bound(starts, index) - starts.begin() - 1;
}

std::optional<size_t> ListedRows::HostOf(const format::Moves::Move& move) const {
  const std::optional<size_t> holder = holders[move.home];
  if (holder && starts[*holder] <= move.anchor && move.anchor <= starts[*holder + 1]) return holder;
  const size_t file = FileAt(move.anchor);
  return starts[file] < move.anchor ? std::optional(file) : std::nullopt;
}

}  // namespace lacuna::publish
