#include "publish/change/kept_places.h"

#include <algorithm>

#include "publish/change/moved_keys.h"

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

std::map<size_t, Host> ListHosts(const Parting& parting) {
  const ListedRows& listed = parting.listed;
  std::map<size_t, Host> hosts;
  for (uint64_t number = 0; const Slice& slice : listed.slices) {
    const Marks::Run rows{listed.starts[slice.file] + slice.rows.first, slice.rows.count};
    const auto add = [&](const Marks& some, std::vector<Standing>& runs) {
      const Marks own = some.Slice(rows);
      for (const Marks::Run& run : own.runs())
        runs.push_back({number + run.first, {rows.first + run.first, run.count}});
    };
    if (const auto host = slice.move == nullptr ? slice.file : listed.HostOf(*slice.move)) {
      add(parting.hosted, hosts[*host].guests);
      add(parting.leaving, hosts[*host].neighbours);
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

// Each goes beside the nearest of its neighbours.
void Anchor(std::span<const Standing> guests, std::span<const Found> found,
            std::vector<format::NewAnchor>& anchors) {
  const auto is_not_before = [](const Found& a, const Found& b) { return a.index >= b.index; };
  if (found.empty() || std::ranges::adjacent_find(found, is_not_before) != found.end()) return;
  for (const auto& [number, rows] : guests) {
    const auto next = std::ranges::lower_bound(found, number, {}, &Found::number);
    const bool follows =
        next == found.end() ||
        (next != found.begin() && number - std::prev(next)->number <= next->number - number);
    const Found& nearest = follows ? *std::prev(next) : *next;
    anchors.push_back({rows, nearest.index + (follows ? 1 : 0), nearest.file});
  }
}

}  // namespace

Result<std::vector<format::NewAnchor>> FindNewAnchors(
    Table& table, const Parting& parting, std::span<const format::FileEntry* const> coming,
    const std::map<std::string, uint64_t>& first_index, const Workspace& workspace) {
  std::vector<format::NewAnchor> anchors;
  if (parting.hosted.empty()) return anchors;
  LACUNA_ASSIGN(auto groups, GroupByKeys(table, parting.before, parting.listed, parting.hosted,
                                         parting.draft, workspace));
  std::erase_if(groups, [](const KeyedRows& keyed) { return keyed.columns.empty(); });
  const std::map<size_t, Host> hosts = ListHosts(parting);
  if (groups.empty() || hosts.empty()) return anchors;

  const Marks chosen = ChooseNeighbours(hosts);
  RowKeys keys(table, parting.listed, groups.front().columns, workspace);
  LACUNA_ASSIGN(const auto numbers, keys.Add(chosen));
  std::vector<format::KeySet::Hit> old;
  for (auto next = numbers.begin(); const Marks::Run& run : chosen.runs()) {
    for (uint64_t index = run.first; index < run.end(); ++index) {
      if (const std::optional<uint32_t> key = *next++) old.push_back({index, *key});
    }
  }
  std::vector<Found> by_key(keys.keys().size());
  for (const format::FileEntry* file : coming) {
    LACUNA_ASSIGN(const auto hits, keys.FindIn(*file));
    const uint64_t first = first_index.at(file->name);
    for (const auto& [row, key] : hits)
      by_key[key] = {0, first + row, file->name, by_key[key].count + 1};
  }
  for (const auto& [file, host] : hosts) {
    std::vector<Found> found;
    for (const auto& [number, rows] : host.neighbours) {
      for (auto one = std::ranges::lower_bound(old, rows.first, {}, &format::KeySet::Hit::row);
           one != old.end() && one->row < rows.end(); ++one) {
        if (by_key[one->key].count == 1)
          found.emplace_back(by_key[one->key]).number = number + one->row - rows.first;
      }
    }
    Anchor(host.guests, found, anchors);
  }
  std::ranges::sort(anchors, {}, [](const format::NewAnchor& one) { return one.rows.first; });
  return anchors;
}

}  // namespace lacuna::publish
