#include "publish/change/kept_places.h"

#include <algorithm>
#include <set>

namespace lacuna::publish {
namespace {

using format::Marks;

// The keys of so many rows are held in memory, or of a few on each side of every corrected one.
constexpr uint64_t kNeighboursMax = 1'000'000;
constexpr uint64_t kReachMin = 2;

// Rows by index, and the first one's number in the table's order.
struct Standing {
  uint64_t number = 0;
  Marks::Run rows;
};

// What stands in one stored file, in order.
struct Host {
  std::vector<Standing> guests;
  std::vector<Standing> neighbours;
};

// A neighbour in the new files.
struct Found {
  uint64_t number = 0;
  uint64_t index = 0;
  std::string_view file;
  uint32_t count = 0;  // of the rows with its key
};

std::map<size_t, Host> ListHosts(const ListedRows& listed, const Marks& guests,
                                 const Marks& neighbours) {
  std::map<size_t, Host> hosts;
  for (uint64_t number = 0; const Slice& slice : listed.slices) {
    const Marks::Run rows{listed.starts[slice.file] + slice.rows.first, slice.rows.count};
    const auto add = [&](const Marks& some, std::vector<Standing>& runs) {
      const Marks own = some.Slice(rows);
      for (const Marks::Run& run : own.runs())
        runs.push_back({number + run.first, {rows.first + run.first, run.count}});
    };
    if (const auto host = slice.move == nullptr ? slice.file : listed.HostOf(*slice.move)) {
      add(guests, hosts[*host].guests);
      add(neighbours, hosts[*host].neighbours);
    }
    number += rows.count;
  }
  std::erase_if(hosts, [](const auto& host) {
    return host.second.guests.empty() || host.second.neighbours.empty();
  });
  return hosts;
}

// Both ends of each run of neighbours.
Marks ChooseNeighbours(const std::map<size_t, Host>& hosts) {
  uint64_t ends = 1;
  for (const auto& [file, host] : hosts) ends += 2 * host.neighbours.size();
  const uint64_t reach = std::max(kReachMin, kNeighboursMax / ends);
  std::vector<Marks::Run> runs;
  for (const auto& [file, host] : hosts) {
    for (const auto& [number, rows] : host.neighbours) {
      const uint64_t count = std::min(reach, rows.count);
      runs.insert(runs.end(), {{rows.first, count}, {rows.end() - count, count}});
    }
  }
  return Marks::OfRuns(std::move(runs));
}

// Each goes beside the nearest of its neighbours, unless those have lost their order. False then,
// and if other rows have come between them.
bool Anchor(std::span<const Standing> guests, std::span<const Found> found, bool has_new_rows,
            std::vector<format::NewAnchor>& anchors) {
  const auto is_not_before = [](const Found& a, const Found& b) { return a.index >= b.index; };
  if (found.empty() || std::ranges::adjacent_find(found, is_not_before) != found.end())
    return false;
  bool is_sure = true;
  for (const auto& [number, rows] : guests) {
    const auto next = std::ranges::lower_bound(found, number, {}, &Found::number);
    // After a re-sort, the last guests may be all that is left of the next file.
    if (has_new_rows && next == found.end()) continue;
    if (next != found.begin() && next != found.end()) {
      const Found& last = *std::prev(next);
      is_sure &= last.file != next->file ||
                 next->index - last.index + rows.count <= next->number - last.number;
    }
    const bool follows =
        next == found.end() ||
        (next != found.begin() && number - std::prev(next)->number <= next->number - number);
    const Found& nearest = follows ? *std::prev(next) : *next;
    anchors.push_back({rows, nearest.index + (follows ? 1 : 0), nearest.file});
  }
  return is_sure;
}

// The numbers from the first row that leaves to the last.
Marks::Run SpanOfLeaving(const Newcomers& coming) {
  std::optional<Marks::Run> span;
  for (uint64_t number = 0; const Slice& slice : coming.listed.slices) {
    const Marks own = coming.leaving.Slice(
        {coming.listed.starts[slice.file] + slice.rows.first, slice.rows.count});
    if (!own.empty()) {
      const uint64_t first = span ? span->first : number + own.runs().front().first;
      span = {first, number + own.end() - first};
    }
    number += slice.rows.count;
  }
  return span.value_or(Marks::Run());
}

// The rows that have keys, by index.
Result<std::vector<format::KeySet::Hit>> AddKeys(RowKeys& keys, const Marks& rows) {
  LACUNA_ASSIGN(const auto numbers, keys.Add(rows));
  std::vector<format::KeySet::Hit> keyed;
  for (auto next = numbers.begin(); const Marks::Run& run : rows.runs()) {
    for (uint64_t index = run.first; index < run.end(); ++index) {
      if (const std::optional<uint32_t> key = *next++) keyed.push_back({index, *key});
    }
  }
  return keyed;
}

// For each key, the first new row that has it.
Result<std::vector<Found>> FindKeys(const RowKeys& keys, const Newcomers& coming) {
  std::vector<Found> by_key(keys.keys().size());
  for (const format::FileEntry* file : coming.files) {
    LACUNA_ASSIGN(const auto hits, keys.FindIn(*file));
    const uint64_t first = coming.first_index.at(file->name);
    for (const auto& [row, key] : hits) {
      if (by_key[key].count++ == 0) by_key[key] = {0, first + row, file->name, 1};
    }
  }
  return by_key;
}

Error Cause(std::string_view text) {
  return Fail(Code::kInvalid, Reason::kPlaceInDoubt, "{}", text);
}

Status AddTwins(Table& table, const Newcomers& coming, const KeyedRows& keyed,
                const Workspace& workspace, Twins& twins) {
  if (keyed.columns.empty())
    return Fail(Code::kInvalid, Reason::kNoSuchColumn, "their keys are not known");
  const ListedRows& listed = coming.listed;
  RowKeys keys(table, listed, keyed.columns, workspace);
  LACUNA_ASSIGN(const auto old, AddKeys(keys, keyed.rows));
  if (old.size() < keyed.rows.count()) return Cause("one of them has a null in its key");
  LACUNA_ASSIGN(const std::vector<Found> by_key, FindKeys(keys, coming));
  if (std::ranges::none_of(by_key, &Found::count)) return {};

  LACUNA_ASSIGN(std::vector<int64_t> claims,
                keys.CountAmong(listed, coming.leaving.Without(keyed.rows)));
  for (const auto& [index, key] : old) ++claims[key];
  std::vector<format::KeySet::Hit> shared;
  for (const auto& [index, key] : old) {
    if (by_key[key].count == 0) continue;
    if (claims[key] == 1) twins.pairs.push_back({index, by_key[key].index, by_key[key].file});
    if (claims[key] > 1) shared.push_back({index, key});
  }
  if (shared.empty()) return {};
  std::vector<uint64_t> rows(shared.size());
  std::ranges::transform(shared, rows.begin(), &format::KeySet::Hit::row);
  twins.doubts.push_back({Marks::OfRows(rows), Cause("several replaced rows have " +
                                                     keys.keys().TextOf(shared.front().key))});
  return {};
}

// By `columns`, which are the key of some guest.
Status AnchorAtNeighbours(Table& table, const Newcomers& coming,
                          const std::map<size_t, Host>& hosts,
                          const std::vector<format::Column>& columns, const Workspace& workspace,
                          NewAnchors& made) {
  RowKeys keys(table, coming.listed, columns, workspace);
  LACUNA_ASSIGN(const auto old, AddKeys(keys, ChooseNeighbours(hosts)));
  LACUNA_ASSIGN(std::vector<Found> by_key, FindKeys(keys, coming));
  const Marks::Run span = SpanOfLeaving(coming);
  for (const auto& [file, host] : hosts) {
    std::vector<Found> found;
    for (const auto& [number, rows] : host.neighbours) {
      for (auto one = std::ranges::lower_bound(old, rows.first, {}, &format::KeySet::Hit::row);
           one != old.end() && one->row < rows.end(); ++one) {
        if (by_key[one->key].count == 1)
          found.emplace_back(by_key[one->key]).number = number + one->row - rows.first;
      }
    }
    if (Anchor(host.guests, found, !coming.rewrites, made.anchors)) continue;
    // Those at either end stay there, whatever the order of the others.
    std::vector<Marks::Run> guests;
    for (const auto& [number, rows] : host.guests) {
      if (span.first < number && number < span.end()) guests.push_back(rows);
    }
    if (guests.empty()) continue;
    made.doubts.push_back(
        {Marks::OfRuns(std::move(guests)),
         Cause(std::format("the rows of '{}' around them come {}", coming.listed.files[file].name,
                           found.empty() ? "with no key of their own" : "in another order"))});
  }
  return {};
}

}  // namespace

Result<Twins> FindTwins(Table& table, const Newcomers& coming, const Marks& rows,
                        const Workspace& workspace) {
  Twins twins;
  LACUNA_ASSIGN(const auto groups,
                GroupByKeys(table, coming.before, coming.listed, rows, coming.draft, workspace));
  for (const KeyedRows& keyed : groups) {
    const Status added = AddTwins(table, coming, keyed, workspace, twins);
    if (added.ok()) continue;
    if (!KeysCannotTell(added.error())) return added.error();
    twins.doubts.push_back({keyed.rows, added.error()});
  }
  // Two kinds of key may each find a row.
  const auto index = &Twins::Pair::new_index;
  std::ranges::stable_sort(twins.pairs, {}, index);
  twins.pairs.erase(std::ranges::unique(twins.pairs, {}, index).begin(), twins.pairs.end());
  return twins;
}

Result<NewAnchors> FindNewAnchors(Table& table, const Newcomers& coming, const Marks& hosted,
                                  const Workspace& workspace) {
  NewAnchors made;
  if (hosted.empty() || coming.files.empty()) return made;
  LACUNA_ASSIGN(const Twins twins, FindTwins(table, coming, hosted, workspace));
  std::vector<Marks::Run> runs;
  for (const auto& [old_index, new_index, file] : twins.pairs) {
    runs.push_back({old_index, 1});
    made.anchors.push_back({runs.back(), new_index + 1, file});
  }
  const Marks twinned = Marks::OfRuns(std::move(runs));
  const Marks guests = hosted.Without(twinned);
  LACUNA_ASSIGN(auto groups,
                GroupByKeys(table, coming.before, coming.listed, guests, coming.draft, workspace));
  std::erase_if(groups, [](const KeyedRows& keyed) { return keyed.columns.empty(); });
  const auto hosts = ListHosts(coming.listed, guests, coming.leaving.With(twinned));
  if (!groups.empty() && !hosts.empty())
    LACUNA_TRY(AnchorAtNeighbours(table, coming, hosts, groups.front().columns, workspace, made));
  std::ranges::sort(made.anchors, {}, [](const format::NewAnchor& one) { return one.rows.first; });
  return made;
}

Blocks SortBlocks(const format::Moves& moves, uint64_t rows, const Marks& leaving) {
  using Stretch = format::Moves::Stretch;
  const std::vector<Stretch> all = moves.StretchesAt({0, rows});
  const auto stays = [&](const Stretch& some) {
    return leaving.CountIn(some.rows) < some.rows.count;
  };
  std::vector<Marks::Run> beside_staying;
  std::vector<Marks::Run> beside_leaving;
  for (auto first = std::ranges::find_if(all, &Stretch::move); first != all.end();) {
    const auto end = std::ranges::find_if_not(first, all.end(), &Stretch::move);
    std::set<bool> ends_leave;
    if (first != all.begin()) ends_leave.insert(leaving.Contains(std::prev(first)->rows.end() - 1));
    if (end != all.end()) ends_leave.insert(leaving.Contains(end->rows.first));
    if (ends_leave.contains(false) || std::any_of(first, end, stays))
      std::ranges::transform(first, end, std::back_inserter(beside_staying), &Stretch::rows);
    if (ends_leave.contains(true))
      std::ranges::transform(first, end, std::back_inserter(beside_leaving), &Stretch::rows);
    first = std::ranges::find_if(end, all.end(), &Stretch::move);
  }
  return {Marks::OfRuns(std::move(beside_staying)), Marks::OfRuns(std::move(beside_leaving))};
}

}  // namespace lacuna::publish
