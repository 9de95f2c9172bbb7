#include "format/moves/moves.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace lacuna::format {

void Moves::Builder::Add(Run rows, uint64_t anchor, std::string_view home) {
  const bool same_home = !moves_.empty() && homes_[moves_.back().home] == home;
  if (same_home && moves_.back().anchor == anchor && moves_.back().rows.end() == rows.first) {
    moves_.back().rows.count += rows.count;
    return;
  }
  const uint32_t place =
      same_home ? moves_.back().home : places_.emplace(home, homes_.size()).first->second;
  if (place == homes_.size()) homes_.emplace_back(home);
  moves_.push_back({rows, anchor, place});
}

void Moves::Builder::DropIdle(uint64_t first_index) {
  std::ranges::stable_sort(moves_, {}, &Move::anchor);
  for (auto first = moves_.end(); first != moves_.begin();) {
    --first;
    if (first->anchor != first_index) return;
    if (std::next(first) != moves_.end() && first->rows.end() != std::next(first)->rows.first)
      return;
    if (first->rows.first != first_index) continue;
    moves_.erase(first, moves_.end());
    return;
  }
}

std::optional<Moves> Moves::Builder::Finish(uint64_t rows) && {
  const auto is_outside = [&](const Move& move) {
    return move.rows.count == 0 || move.anchor > rows || move.rows.first > rows ||
           move.rows.count > rows - move.rows.first;
  };
  if (moves_.size() > UINT32_MAX || std::ranges::any_of(moves_, is_outside)) return std::nullopt;
  if (!std::ranges::is_sorted(moves_, {}, &Move::anchor))
    std::ranges::stable_sort(moves_, {}, &Move::anchor);
  moves_.shrink_to_fit();

  std::vector<std::pair<uint64_t, uint32_t>> sorted;
  sorted.reserve(moves_.size());
  for (const Move& move : moves_) sorted.emplace_back(move.rows.first, sorted.size());
  std::ranges::sort(sorted);
  Moves made;
  made.moves_ = std::move(moves_);
  made.homes_ = std::move(homes_);
  uint64_t moved = 0;
  for (uint64_t end = 0; const auto& [first, place] : sorted) {
    if (first < std::exchange(end, made.moves_[place].rows.end())) return std::nullopt;
    made.by_index_.push_back(place);
    made.moved_before_.push_back(std::exchange(moved, moved + end - first));
  }
  moved = 0;
  for (Move& move : made.moves_)
    move.number = made.UnmovedBefore(move.anchor) + std::exchange(moved, moved + move.rows.count);
  return made;
}

uint64_t Moves::UnmovedBefore(uint64_t index) const {
  const size_t count = Taking({0, index}).size();
  if (count == 0) return index;
  const Run& last = moves_[by_index_[count - 1]].rows;
  return index - moved_before_[count - 1] - std::min(last.count, index - last.first);
}

std::span<const uint32_t> Moves::Taking(Run indexes) const {
  const auto end = std::ranges::partition_point(
      by_index_, [&](uint32_t place) { return moves_[place].rows.first < indexes.end(); });
  const auto ends_before = [&](uint32_t place) {
    return moves_[place].rows.end() <= indexes.first;
  };
  return {indexes.first == 0 ? by_index_.begin()
                             : std::partition_point(by_index_.begin(), end, ends_before),
          end};
}

std::span<const Moves::Move> Moves::AnchoredUpTo(uint64_t index) const {
  return {moves_.begin(), std::ranges::upper_bound(moves_, index, {}, &Move::anchor)};
}

// `before` are the first moves, and none is anchored above `index`.
uint64_t Moves::NumberAfter(std::span<const Move> before, uint64_t index) const {
  if (before.empty()) return UnmovedBefore(index);
  const Move& last = before.back();
  return last.number + last.rows.count + UnmovedBefore(index) - UnmovedBefore(last.anchor);
}

Moves::Run Moves::NumbersAt(Run indexes) const {
  const auto at = [&](uint64_t index) {
    return index == 0 ? 0 : NumberAfter(AnchoredUpTo(index), index);
  };
  const uint64_t first = at(indexes.first);
  return {first, at(indexes.end()) - first};
}

uint64_t Moves::NumberOf(uint64_t index) const {
  const std::span<const uint32_t> taking = Taking({index, 1});
  if (taking.empty()) return NumberAfter(AnchoredUpTo(index), index);
  const Move& move = moves_[taking.front()];
  return move.number + index - move.rows.first;
}

std::vector<Moves::Stretch> Moves::StretchesAt(Run indexes) const {
  std::vector<Stretch> stretches;
  if (indexes.count == 0) return stretches;
  uint64_t number = NumbersAt(indexes).first;
  const auto add = [&](Run rows, const Move* move) {
    stretches.push_back({rows, std::exchange(number, number + rows.count), move});
  };
  uint64_t next = indexes.first;
  std::span<const uint32_t> taking = Taking(indexes);
  const auto add_unmoved = [&](uint64_t end) {
    for (; !taking.empty() && moves_[taking.front()].rows.first < end; taking = taking.subspan(1)) {
      const Run& taken = moves_[taking.front()].rows;
      if (taken.first > next) add({next, taken.first - next}, nullptr);
      next = taken.end();
    }
    if (next < end) add({next, end - next}, nullptr);
    next = std::max(next, end);
  };
  const size_t skipped = indexes.first == 0 ? 0 : AnchoredUpTo(indexes.first).size();
  for (const Move& move : AnchoredUpTo(indexes.end()).subspan(skipped)) {
    add_unmoved(move.anchor);
    add(move.rows, &move);
  }
  add_unmoved(indexes.end());
  return stretches;
}

}  // namespace lacuna::format
