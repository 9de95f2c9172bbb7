#include "mirror/store/recent_places.h"

#include <algorithm>
#include <iterator>
#include <ranges>
#include <tuple>
#include <utility>

namespace lacuna::mirror {
namespace {

using Changes = std::vector<PlaceChange>;

constexpr auto kPlaceOf = [](const PlaceChange& change) {
  return std::tuple(change.hash_prefix, change.file_key, change.index);
};

// Of two changes to one place, it keeps the newer.
Changes Merge(const Changes& older, const Changes& newer) {
  Changes both;
  both.reserve(older.size() + newer.size());
  std::ranges::set_union(newer, older, std::back_inserter(both), {}, kPlaceOf, kPlaceOf);
  return both;
}

}  // namespace

void RecentPlaces::Add(std::span<const PlaceChange> changes) {
  if (changes.empty()) return;
  Changes run(changes.rbegin(), changes.rend());
  std::ranges::stable_sort(run, {}, kPlaceOf);
  run.erase(std::ranges::unique(run, {}, kPlaceOf).begin(), run.end());
  const MutexLock one_change(change_mutex_);
  std::vector<Run> all = runs();
  for (; !all.empty() && all.back() != sealed_ && all.back()->size() < 2 * run.size();
       all.pop_back()) {
    run = Merge(*all.back(), run);
  }
  all.push_back(std::make_shared<const Changes>(std::move(run)));
  Replace(std::move(all));
}

RecentPlaces::Run RecentPlaces::Seal() {
  const MutexLock one_change(change_mutex_);
  const std::vector<Run> all = runs();
  sealed_ = all.empty() ? std::make_shared<const Changes>() : all.back();
  for (const Run& older : all | std::views::reverse | std::views::drop(1)) {
    sealed_ = std::make_shared<const Changes>(Merge(*older, *sealed_));
  }
  Replace({sealed_});
  return sealed_;
}

void RecentPlaces::Drop(const Run& sealed) {
  const MutexLock one_change(change_mutex_);
  std::vector<Run> all = runs();
  std::erase(all, sealed);
  Replace(std::move(all));
  sealed_.reset();
}

void RecentPlaces::Clear() {
  const MutexLock one_change(change_mutex_);
  Replace({});
  sealed_.reset();
}

std::vector<RecentPlaces::Run> RecentPlaces::runs() const {
  const MutexLock lock(mutex_);
  return runs_;
}

void RecentPlaces::Replace(std::vector<Run> runs) {
  const MutexLock lock(mutex_);
  runs_.swap(runs);
}

RecentPlaces::View RecentPlaces::Look() const { return View(runs()); }

size_t RecentPlaces::size() const {
  size_t changes = 0;
  for (const Run& run : runs()) changes += run->size();
  return changes;
}

RecentPlaces::View::OfHash RecentPlaces::View::Find(uint64_t hash_prefix, size_t gained_max) const {
  // A constant column has one hash in every row group, so the runs are read from their ends only.
  std::vector<std::span<const PlaceChange>> unread;
  for (const Run& run : runs_) {
    const auto of_hash = std::ranges::equal_range(*run, hash_prefix, {}, &PlaceChange::hash_prefix);
    if (!of_hash.empty()) unread.emplace_back(of_hash);
  }
  OfHash found;
  while (!unread.empty() && found.gained.size() < gained_max) {
    PlaceChange last = unread.front().back();
    for (const auto& run : unread) {
      if (kPlaceOf(run.back()) >= kPlaceOf(last)) last = run.back();
    }
    for (auto& run : unread) {
      if (kPlaceOf(run.back()) == kPlaceOf(last)) run = run.first(run.size() - 1);
    }
    std::erase_if(unread, [](const auto& run) { return run.empty(); });
    if (last.held) {
      found.gained.push_back(last);
    } else {
      ++found.lost;
    }
  }
  return found;
}

bool RecentPlaces::View::HasLost(uint64_t hash_prefix, int64_t file_key, uint32_t index) const {
  const std::tuple place(hash_prefix, file_key, index);
  for (const Run& run : runs_ | std::views::reverse) {
    const auto change = std::ranges::lower_bound(*run, place, {}, kPlaceOf);
    if (change != run->end() && kPlaceOf(*change) == place) return !change->held;
  }
  return false;
}

}  // namespace lacuna::mirror
