#include "format/moves/succession.h"

#include <algorithm>
#include <utility>

namespace lacuna::format {
namespace {

using Run = Marks::Run;

// Rows that stay, and the new index of the first.
struct Kept {
  Run old;
  uint64_t index = 0;

  uint64_t old_end() const { return old.end(); }
};

// From the first that ends after that old index.
std::span<const Kept> From(std::span<const Kept> kept, uint64_t index) {
  return {std::ranges::upper_bound(kept, index, {}, &Kept::old_end), kept.end()};
}

// From the indexes of one version to those of the next.
class Renumbering {
 public:
  Renumbering(uint64_t rows_before, std::span<const Succession> successions) {
    uint64_t old_end = 0;
    uint64_t next = 0;
    const auto keep_until = [&](uint64_t end) {
      if (end > old_end) kept_.push_back({{old_end, end - old_end}, next});
      next += end - old_end;
    };
    for (const Succession& succession : successions) {
      keep_until(succession.old.first);
      Place& place = places_.emplace_back(succession.old);
      for (const Succession::Heir& heir : succession.heirs) {
        Piece& piece = place.pieces.emplace_back(&heir, next + heir.rows);
        for (const Run& run : heir.kept.runs()) {
          piece.kept.push_back({{succession.old.first + run.first, run.count}, next});
          next += run.count;
        }
        kept_.insert(kept_.end(), piece.kept.begin(), piece.kept.end());
        next = piece.end;
      }
      place.end = next;
      old_end = succession.old.end();
    }
    keep_until(rows_before);
    std::ranges::sort(kept_, {}, &Kept::old_end);
  }

  void ForEachKept(Run old, const auto& visit) const {
    for (const Kept& kept : From(kept_, old.first)) {
      const uint64_t first = std::max(old.first, kept.old.first);
      if (first >= old.end()) return;
      visit(Run{kept.index + first - kept.old.first, std::min(old.end(), kept.old.end()) - first});
    }
  }

  // Whether the row before that anchor is in a file that is cut, and no piece has the home.
  bool IsAdrift(uint64_t old, std::string_view home) const {
    const auto place = std::ranges::lower_bound(places_, old, {}, &Place::old_end);
    const auto has_home = [&](const Piece& piece) { return piece.heir->homes.contains(home); };
    return place != places_.end() && place->old.first < old && old < place->old.end() &&
           place->pieces.size() > 1 && std::ranges::none_of(place->pieces, has_home);
  }

  uint64_t Anchor(uint64_t old, std::string_view home) const {
    const auto first = std::ranges::lower_bound(places_, old, {}, &Place::old_end);
    for (auto place = first; place != places_.end() && place->old.first <= old; ++place) {
      for (const Piece& piece : place->pieces) {
        if (piece.heir->homes.contains(home)) return NextIn(piece.kept, old, UINT64_MAX, piece.end);
      }
    }
    if (old == 0) return 0;
    const bool is_touched = first != places_.end() && first->old.first < old;
    if (is_touched && old == first->old.end()) return first->end;
    const std::span<const Kept> later = From(kept_, old - 1);
    if (!later.empty() && later.front().old.first < old)
      return later.front().index + old - later.front().old.first;
    const uint64_t next = NextIn(kept_, old, first->old.end(), first->end);
    for (const Piece& piece : first->pieces) {
      const std::optional<uint64_t> start = piece.heir->part_start;
      if (start && first->old.first + *start >= old)
        return std::min(next, piece.end - piece.heir->rows);
    }
    return next;
  }

 private:
  struct Piece {
    const Succession::Heir* heir = nullptr;
    uint64_t end = 0;
    std::vector<Kept> kept;
  };
  struct Place {
    Run old;
    uint64_t end = 0;
    std::vector<Piece> pieces;

    uint64_t old_end() const { return old.end(); }
  };

  // The new index of the first row that stays of those from `old` up to `old_end`.
  static uint64_t NextIn(std::span<const Kept> kept, uint64_t old, uint64_t old_end,
                         uint64_t otherwise) {
    kept = From(kept, old);
    if (kept.empty() || kept.front().old.first >= old_end) return otherwise;
    return kept.front().index + old - std::min(old, kept.front().old.first);
  }

  std::vector<Kept> kept_;
  std::vector<Place> places_;
};

}  // namespace

Moves::Builder MovesAfter(const Moves& before, uint64_t rows_before,
                          std::span<const Succession> successions,
                          std::span<const Correction> corrections) {
  const Renumbering renumbering(rows_before, successions);
  Moves::Builder after;
  uint64_t reached = 0;  // the new anchor just behind the last stretch
  for (const auto& [rows, number, move] : before.StretchesAt({0, rows_before})) {
    const std::span own(
        std::ranges::lower_bound(corrections, rows.first, {}, &Correction::old_index),
        std::ranges::lower_bound(corrections, rows.end(), {}, &Correction::old_index));
    if (move == nullptr) {
      for (const Correction& one : own) {
        after.Add({one.new_index, 1}, renumbering.Anchor(one.old_index + 1, one.old_file),
                  one.old_file);
      }
      reached = renumbering.Anchor(rows.end(), "");
      continue;
    }
    const std::string& home = before.homes()[move->home];
    // A moved row may be stored in any piece, so it is no guide to those that are anchored after
    // it.
    if (!renumbering.IsAdrift(move->anchor, home) || before.Taking({move->anchor - 1, 1}).empty())
      reached = renumbering.Anchor(move->anchor, home);
    const uint64_t anchor = reached;
    const auto keep = [&](uint64_t first, uint64_t end) {
      renumbering.ForEachKept({first, end - first},
                              [&](Run kept) { after.Add(kept, anchor, home); });
    };
    uint64_t next = rows.first;
    for (const Correction& correction : own) {
      keep(next, correction.old_index);
      after.Add({correction.new_index, correction.rows}, anchor,
                correction.home.empty() ? home : correction.home);
      next = correction.old_index;
    }
    keep(next, rows.end());
  }
  return after;
}

}  // namespace lacuna::format
