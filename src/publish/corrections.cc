#include "publish/corrections.h"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <map>
#include <numeric>
#include <ranges>
#include <set>
#include <tuple>

#include "publish/clocks.h"
#include "publish/namesakes.h"

namespace lacuna::publish {
namespace {

using format::FileEntry;

// Finds the places that names and ids have left open.
class Placer {
 public:
  // `holders` are the files that have the rows of those that leave.
  Placer(Clocks& clocks, std::vector<FileEntry> holders, std::span<const FileEntry> entries,
         std::span<std::optional<size_t>> corrected)
      : clocks_(clocks), holders_(std::move(holders)), entries_(entries), corrected_(corrected) {}

  // Another tool's outputs keep its order, in the places of the inputs of their partition and time.
  void PlaceOutputs(std::span<const size_t> outputs) {
    const size_t inputs = holders_.size();
    boost::disjoint_sets_with_storage<> kin(inputs + outputs.size());
    for (size_t n = 0; n < outputs.size(); ++n) {
      for (const size_t old : InputsOf(outputs[n])) kin.union_set(old, inputs + n);
    }
    std::map<size_t, std::vector<size_t>> places;
    for (size_t old = 0; old < inputs; ++old) places[kin.find_set(old)].push_back(old);
    std::map<size_t, size_t> counts;
    for (size_t n = 0; n < outputs.size(); ++n) {
      const size_t family = kin.find_set(inputs + n);
      const std::vector<size_t>& own = places.at(family);
      corrected_[outputs[n]] = own[std::min(counts[family]++, own.size() - 1)];
    }
  }

  Status PlaceByOverlap() {
    std::vector<size_t> order(entries_.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, std::bind_front(&Clocks::StartsBefore, &clocks_));
    std::set<std::optional<size_t>> taken(corrected_.begin(), corrected_.end());
    for (const size_t i : order) {
      if (corrected_[i]) continue;
      LACUNA_ASSIGN(const bool is_new_day, clocks_.IsNewDay(i));
      std::tuple<bool, int, bool> best;
      for (size_t old = 0; old < holders_.size() && !is_new_day; ++old) {
        const int fit = clocks_.Fit(i, old);
        // The parts of a re-sorted file may all fit alike, and are then taken in turn.
        const bool is_free = !clocks_.IsShared(old) || !taken.contains(old);
        const std::tuple rank(HasPartitionOf(i, old), fit, is_free);
        if (fit == 0 || rank <= best) continue;
        best = rank;
        corrected_[i] = old;
      }
      taken.insert(corrected_[i]);
    }
    return {};
  }

  // A correction of the times themselves overlaps nothing. Only the nearest file can be its own.
  Status PlaceInGaps() {
    for (size_t i = 0; i < entries_.size(); ++i) {
      if (corrected_[i]) continue;
      for (const size_t old : clocks_.Nearest(i)) {
        // What comes before a file that was corrected under its own name is a late day.
        if (named_.contains(old) && clocks_.EndsBefore(i, old)) continue;
        LACUNA_ASSIGN(const bool fills, clocks_.FillsGap(i, old, holders_[old]));
        if (fills) corrected_[i] = old;
      }
    }
    return {};
  }

 private:
  bool HasPartitionOf(size_t entry, size_t old) const {
    return holders_[old].partition == entries_[entry].partition;
  }

  // A tool may have changed the partition or the times, and they then tell nothing.
  std::vector<size_t> InputsOf(size_t output) const {
    std::vector<size_t> inputs(holders_.size());
    std::iota(inputs.begin(), inputs.end(), 0);
    const auto leave_out = [&](const auto& is_other) {
      if (!std::ranges::all_of(inputs, is_other)) std::erase_if(inputs, is_other);
    };
    leave_out([&](size_t old) { return !HasPartitionOf(output, old); });
    leave_out([&](size_t old) { return clocks_.AreApart(output, old); });
    return inputs;
  }

  Clocks& clocks_;
  const std::vector<FileEntry> holders_;
  const std::span<const FileEntry> entries_;
  const std::span<std::optional<size_t>> corrected_;
  const std::set<std::optional<size_t>> named_{corrected_.begin(), corrected_.end()};
};

Result<std::vector<FileEntry>> HoldersOf(Table& table, const format::Root& head,
                                         std::span<const Published> files) {
  std::vector<std::string> names(files.size());
  std::ranges::transform(files, names.begin(), &Published::name);
  LACUNA_ASSIGN(const auto found, format::FindFiles(head.tree, table, names));
  std::vector<FileEntry> holders;
  holders.reserve(found.size());
  for (const auto& named : found) holders.push_back(named ? named->entry : FileEntry());
  return holders;
}

}  // namespace

Result<std::vector<std::optional<size_t>>> FindCorrected(Table& table, const format::Root& head,
                                                         const Change& change,
                                                         std::span<const Published> leaving,
                                                         std::span<const FileEntry> entries) {
  std::vector<std::optional<size_t>> corrected(entries.size());
  if (leaving.empty()) return corrected;
  std::map<std::string, size_t> by_name;
  std::map<Digest, size_t> by_id;
  for (size_t i = 0; i < leaving.size(); ++i) {
    by_name.emplace(leaving[i].name, i);
    by_id.emplace(leaving[i].id, i);
  }
  std::vector<std::string> names(entries.size());
  std::ranges::transform(entries, names.begin(), &FileEntry::name);
  std::map<std::string, const StagedFile*> staged;
  for (const StagedFile& file : change.files) staged[file.entry.name] = &file;
  LACUNA_ASSIGN(const auto found, format::FindFiles(head.tree, table, names));
  const auto is_reused = [&](size_t i) { return by_name.contains(names[i]); };
  for (size_t i = 0; i < entries.size(); ++i) {
    const std::optional<format::NamedFile>& named = found[i];
    const auto same = by_id.find(staged.at(names[i])->published_id());
    if (is_reused(i)) {
      corrected[i] = by_name.at(names[i]);
    } else if (named && by_name.contains(named->entry.name)) {
      corrected[i] = by_name.at(named->entry.name);
    } else if (same != by_id.end()) {
      corrected[i] = same->second;
    }
  }
  if (std::ranges::all_of(std::views::iota(size_t{0}, entries.size()), is_reused)) return corrected;
  LACUNA_ASSIGN(Clocks clocks, Clocks::Of(table, head, leaving, entries));
  LACUNA_ASSIGN(std::vector<FileEntry> holders, HoldersOf(table, head, leaving));
  // A name may have other `column=value` folders, for the same values.
  std::multimap<std::string, size_t> by_plain_name;
  for (size_t old = 0; old < leaving.size(); ++old)
    by_plain_name.emplace(PlainNameOf(leaving[old].name), old);
  PlaceComparer places(head.columns, change.columns.rename);
  LACUNA_ASSIGN(Contents contents, Contents::Open(head, table));
  for (size_t i = 0; i < entries.size(); ++i) {
    if (corrected[i]) continue;
    const StagedFile& file = *staged.at(names[i]);
    // Or it may be the same path from another base.
    LACUNA_ASSIGN(const std::optional<Published> last, contents.LastFrom(file.source));
    if (const auto old = last ? by_name.find(last->name) : by_name.end();
        old != by_name.end() && leaving[old->second] == last) {
      corrected[i] = old->second;
    }
    auto [same, end] = by_plain_name.equal_range(PlainNameOf(names[i]));
    for (; same != end && !corrected[i]; ++same) {
      const size_t old = same->second;
      LACUNA_ASSIGN(const bool is_it,
                    HaveOnePlace(places, contents, file, leaving[old], holders[old]));
      if (is_it) corrected[i] = old;
    }
  }
  Placer placer(clocks, std::move(holders), entries, corrected);
  // Another tool's outputs are in its order, unless each is one input written again.
  const bool all_corrected = std::ranges::count_if(names, [&](const auto& name) {
                               return by_name.contains(name);
                             }) == std::ssize(leaving);
  std::vector<size_t> outputs;
  for (size_t i = 0; i < entries.size() && change.based_on; ++i) {
    const auto fits = [&](size_t old) { return clocks.Fit(i, old) > 0; };
    const bool is_new =
        !corrected[i] &&
        (all_corrected ? std::ranges::none_of(std::views::iota(size_t{0}, leaving.size()), fits)
                       : clocks.FollowsAll(i));
    if (!is_new && !staged.at(names[i])->apart_from_rewrite) outputs.push_back(i);
  }
  if (!std::ranges::all_of(outputs, is_reused)) placer.PlaceOutputs(outputs);
  LACUNA_TRY(placer.PlaceByOverlap());
  LACUNA_TRY(placer.PlaceInGaps());
  return corrected;
}

}  // namespace lacuna::publish
