#include "publish/check/doubles.h"

#include <algorithm>
#include <array>
#include <map>

#include "publish/change/change.h"
#include "publish/check/differences.h"
#include "publish/record/earlier_exports.h"
#include "publish/record/extent.h"
#include "publish/rows/parts.h"

namespace lacuna::publish {
namespace {

using format::FileEntry;

Status RecallResort(Table& table, const format::Root& before, const format::Root& after,
                    rules::Contents& contents) {
  LACUNA_ASSIGN(const auto changed, Differences(table, before.tree, after.tree));
  std::vector<rules::Published> inputs;
  for (const FileEntry& file : changed[0]) {
    LACUNA_ASSIGN(const auto footers, table.Footers({&file, 1}));
    std::vector<rules::Published> parts = {{file.name, file.id}};
    for (const Part& part : PartsOf(*footers.front())) parts.push_back({part.name, part.id});
    for (const rules::Published& part : parts) {
      LACUNA_TRY(contents.Load({&part.id, 1}));
      contents.Recall(part, rules::Place::Of(file.partition));
      inputs.push_back(part);
    }
  }
  std::vector<rules::Published> outputs;
  for (const FileEntry& file : changed[1]) outputs.push_back({file.name, file.id});
  contents.Replace(inputs, outputs);
  return {};
}

Status RecallResorts(Table& table, uint64_t number, rules::Contents& contents) {
  LACUNA_ASSIGN(const auto newest_first, table.tier().History(table.name(), {number, number}));
  for (size_t i = newest_first.size(); i-- > 1;) {
    const net::Version& before = newest_first[i];
    const net::Version& after = newest_first[i - 1];
    if (after.operation != "replace" || before.expired || after.expired) continue;
    LACUNA_ASSIGN(const auto roots, table.Roots(std::array{before.token, after.token}));
    if (roots[0].tree.summary.rows != roots[1].tree.summary.rows) continue;
    // Where commits kept notes, those tell a re-sort from a correction.
    LACUNA_ASSIGN(const bool noted, rules::HasContentNotes(roots[1].tree, table));
    if (noted) break;
    LACUNA_TRY(RecallResort(table, roots[0], roots[1], contents));
  }
  return {};
}

// 0.2.0 took an export's merged file without learning its parts, and so took those again.
Status RecallExportedParts(Table& table, const format::Tree& tree, rules::Contents& contents) {
  LACUNA_ASSIGN(const std::vector<rules::Published> merged, ListMergedElsewhere(table, tree));
  for (const rules::Published& whole : merged) {
    LACUNA_ASSIGN(const auto found, format::FindFiles(tree, table, {&whole.name, 1}));
    const std::optional<format::NamedFile>& holder = found.front();
    if (!holder) continue;
    const format::NamedFile& named = *holder;
    LACUNA_ASSIGN(const uint64_t came_at, contents.CameAt(whole));
    if (came_at != 0) continue;
    LACUNA_ASSIGN(const auto footers, table.Footers({&named.entry, 1}));
    std::vector<rules::Published> parts;
    for (const Part& part : PartsWithin(whole, named, *footers.front())) {
      if (part.row_groups == 0) continue;
      LACUNA_TRY(contents.Load({&part.id, 1}));
      contents.Recall(parts.emplace_back(part.name, part.id),
                      rules::Place::Of(named.entry.partition));
    }
    contents.Replace(parts, {&whole, 1});
  }
  return {};
}

// The rows of each file that has fewer than another that was published with the same bytes.
Result<std::map<rules::Published, uint64_t>> FindCut(
    Table& table, std::span<const std::pair<std::string, format::NamedFile>> all,
    const Workspace& workspace) {
  std::map<Digest, std::vector<size_t>> by_id;
  for (size_t i = 0; i < all.size(); ++i) by_id[all[i].second.id].push_back(i);
  std::map<rules::Published, uint64_t> cut;
  for (const auto& [id, places] : by_id) {
    if (places.size() < 2) continue;
    std::map<rules::Published, uint64_t> known;
    uint64_t most = 0;
    for (const size_t place : places) {
      const auto& [name, named] = all[place];
      LACUNA_ASSIGN(const std::optional<uint64_t> rows, CountRowsOf(table, name, named, workspace));
      if (rows) most = std::max(most, known[{name, id}] = *rows);
    }
    std::erase_if(known, [&](const auto& each) { return each.second == most; });
    cut.merge(known);
  }
  return cut;
}

}  // namespace

Result<std::vector<Double>> FindDoubles(Table& table, const Snapshot& snapshot,
                                        const Workspace& workspace) {
  LACUNA_ASSIGN(const auto all, rules::ListPublished(snapshot.root.tree, table));
  LACUNA_ASSIGN(rules::Contents contents, rules::Contents::Open(snapshot.root, table));
  std::vector<Digest> ids;
  ids.reserve(all.size());
  for (const auto& [name, named] : all) ids.push_back(named.id);
  LACUNA_TRY(contents.Load(ids));
  // An earlier release may have added files since the notes were begun.
  for (const auto& [name, named] : all) {
    contents.Recall({name, named.id}, rules::Place::Of(named.entry.partition));
  }
  LACUNA_TRY(RecallResorts(table, snapshot.root.number, contents));
  LACUNA_ASSIGN(const bool synced, IsSynced(table, snapshot.root.tree));
  if (!synced) LACUNA_TRY(RecallExportedParts(table, snapshot.root.tree, contents));
  LACUNA_ASSIGN(const auto cut, FindCut(table, all, workspace));
  std::vector<Double> doubles;
  for (const auto& [name, named] : all) {
    LACUNA_ASSIGN(const std::optional<rules::Twin> twin, contents.FindOther({name, named.id}, cut));
    if (!twin) continue;
    LACUNA_ASSIGN(const std::optional<uint64_t> rows, CountRowsOf(table, name, named, workspace));
    if (rows != 0) doubles.push_back({name, named.entry.name, *twin});
  }
  return doubles;
}

}  // namespace lacuna::publish
