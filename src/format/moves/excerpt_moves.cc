#include "format/moves/excerpt_moves.h"

#include <algorithm>
#include <utility>

#include "format/moves/move_pages.h"

namespace lacuna::format {
namespace {

// Appends the stretches of those rows, with `index` in place of the first one's own.
void AppendStretches(const Moves& moves, Marks::Run rows, uint64_t index,
                     std::vector<Moves::Stretch>& stretches) {
  for (const auto& [own, number, move] : moves.StretchesAt(rows)) {
    if (move == nullptr) stretches.push_back({{index + own.first - rows.first, own.count}, number});
  }
  for (const uint32_t place : moves.Taking(rows)) {
    const Moves::Move& move = moves.all()[place];
    const uint64_t first = std::max(rows.first, move.rows.first);
    stretches.push_back(
        {{index + first - rows.first, std::min(rows.end(), move.rows.end()) - first},
         move.number + first - move.rows.first,
         &move});
  }
}

}  // namespace

Result<Moves::Builder> MovesAmong(std::span<const FileEntry> files, const Tree& tree,
                                  PageSource& pages) {
  Moves::Builder among;
  if (!tree.moves || files.empty()) return among;
  LACUNA_ASSIGN(const Moves moves, LoadMoves(tree, pages));
  std::vector<std::string> names(files.size());
  std::ranges::transform(files, names.begin(), &FileEntry::name);
  LACUNA_ASSIGN(const auto found, FindFiles(tree, pages, names));
  const auto is_own = [&](size_t i) {
    const std::optional<NamedFile>& named = found[i];
    return named && !named->absorbed && named->entry.id == files[i].id;
  };
  names.clear();
  for (size_t i = 0; i < files.size(); ++i) {
    if (is_own(i)) names.push_back(files[i].name);
  }
  LACUNA_ASSIGN(const std::vector<LocatedFile> located, LocateFiles(tree, pages, names));

  std::vector<Moves::Stretch> stretches;
  auto own = located.begin();
  for (uint64_t i = 0, start = 0; i < files.size(); start += files[i++].live_rows()) {
    if (!is_own(i)) {
      // It stands where the file begins that has its rows now.
      uint64_t number = 0;
      if (const std::optional<NamedFile>& named = found[i]) {
        LACUNA_ASSIGN(const auto holder, LocateFiles(tree, pages, {&named->entry.name, 1}));
        number = moves.NumbersAt({holder.front().rows_before, 0}).first;
      }
      if (files[i].live_rows() > 0) stretches.push_back({{start, files[i].live_rows()}, number});
      continue;
    }
    const Marks live = Marks::OfRuns({{0, files[i].stored_rows}}).Without(files[i].marks);
    const Marks rows = live.AfterErasing(own->entry.marks).Shifted(own->rows_before);
    for (uint64_t index = start; const Marks::Run& run : rows.runs())
      AppendStretches(moves, run, std::exchange(index, index + run.count), stretches);
    ++own;
  }
  std::ranges::stable_sort(stretches, {}, &Moves::Stretch::number);
  for (uint64_t anchor = 0; const auto& [rows, number, move] : stretches) {
    if (move == nullptr && rows.first >= anchor) {
      anchor = rows.end();
    } else {
      among.Add(rows, anchor, "");
    }
  }
  return among;
}

}  // namespace lacuna::format
