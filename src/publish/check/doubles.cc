#include "publish/check/doubles.h"

#include <algorithm>
#include <array>
#include <map>
#include <tuple>

#include "format/tree/name_prefix.h"
#include "publish/change/change.h"
#include "publish/check/differences.h"
#include "publish/record/extent.h"
#include "publish/rows/parts.h"

namespace lacuna::publish {
namespace {

using format::FileEntry;

using Files = std::vector<std::pair<std::string, format::NamedFile>>;

// Bytes whose rows releases up to 0.2.0 put into other files, without a note of that.
struct Rewritten {
  rules::Place place;
  std::vector<rules::Published> outputs;
};
using Rewrites = std::multimap<Digest, Rewritten>;

Status AddResort(Table& table, const format::Root& before, const format::Root& after,
                 Rewrites& rewrites) {
  LACUNA_ASSIGN(const auto changed, Differences(table, before.tree, after.tree));
  std::vector<rules::Published> outputs;
  for (const FileEntry& file : changed[1]) outputs.push_back({file.name, file.id});
  // The rows of an earlier re-sort's inputs go on into these.
  for (auto& [id, earlier] : rewrites) {
    const auto is_input = [&](const rules::Published& output) {
      return std::ranges::count(changed[0], output.id, &FileEntry::id) > 0;
    };
    if (std::ranges::any_of(earlier.outputs, is_input))
      earlier.outputs.insert(earlier.outputs.end(), outputs.begin(), outputs.end());
  }
  for (const FileEntry& file : changed[0]) {
    LACUNA_ASSIGN(const auto footers, table.Footers({&file, 1}));
    const Rewritten input{rules::Place::Of(file.partition), outputs};
    if (std::ranges::count(outputs, file.id, &rules::Published::id) > 0) continue;
    rewrites.emplace(file.id, input);
    for (const Part& part : PartsOf(*footers.front())) rewrites.emplace(part.id, input);
  }
  return {};
}

Status AddResorts(Table& table, uint64_t number, Rewrites& rewrites) {
  LACUNA_ASSIGN(const auto newest_first, table.tier().History(table.name(), {number, number}));
  for (size_t i = newest_first.size(); i-- > 1;) {
    const net::Version& before = newest_first[i];
    const net::Version& after = newest_first[i - 1];
    if (after.operation != "replace" || before.expired || after.expired) continue;
    LACUNA_ASSIGN(const auto roots, table.Roots(std::array{before.token, after.token}));
    if (roots[0].tree.summary.rows != roots[1].tree.summary.rows) continue;
    // Where commits kept notes, those kept a re-sort's inputs out.
    LACUNA_ASSIGN(const bool noted, rules::HasContentNotes(roots[1].tree, table));
    if (noted) break;
    LACUNA_TRY(AddResort(table, roots[0], roots[1], rewrites));
  }
  return {};
}

// 0.2.0 took an export's merged file without learning its parts, and so took those again.
Status AddExportedParts(Table& table, const format::Tree& tree, const Files& all,
                        rules::Contents& contents, Rewrites& rewrites) {
  LACUNA_ASSIGN(const auto records, format::RecordsWithPrefix(tree, table, ""));
  std::set<std::string_view> merged_here;
  for (const format::Page::Name& record : records) merged_here.insert(record.absorber_name);
  for (const auto& [name, named] : all) {
    if (!IsMergedName(name) || merged_here.contains(name)) continue;
    LACUNA_ASSIGN(const uint64_t came_at, contents.CameAt({name, named.id}));
    if (came_at != 0) continue;
    LACUNA_ASSIGN(const auto footers, table.Footers({&named.entry, 1}));
    const std::vector<Part> parts = PartsOf(*footers.front());
    const auto whole = std::ranges::find(parts, name, &Part::name);
    for (const Part& part : parts) {
      const bool is_within =
          !named.absorbed || (whole != parts.end() && part.name != name && Contains(*whole, part));
      if (part.row_groups > 0 && is_within)
        rewrites.emplace(part.id,
                         Rewritten{rules::Place::Of(named.entry.partition), {{name, named.id}}});
    }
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

// A file that the version has, and that was made from the same bytes. May be empty.
Result<std::string> FindRewrite(const Rewrites& rewrites, const rules::Published& file,
                                rules::PlaceComparer& places, rules::Contents& contents) {
  for (auto [one, end] = rewrites.equal_range(file.id); one != end; ++one) {
    if (!places.Overlap(contents.PlaceOf(file), one->second.place)) continue;
    for (const rules::Published& output : one->second.outputs) {
      LACUNA_ASSIGN(const bool has_it, contents.Has(output));
      if (has_it && output != file) return output.name;
    }
  }
  return std::string();
}

// Of two equal files only one is too many: the one that still has deleted rows, or else that with
// fewer values from its folders. This gives the other, if `file` is such a one.
Result<std::string> FindTwin(const rules::Published& file,
                             const std::map<rules::Published, uint64_t>& cut,
                             rules::Contents& contents) {
  const auto rank = [&](const rules::Published& one) {
    return std::tuple(
        cut.contains(one) ? cut.at(one) : UINT64_MAX,
        -std::ranges::count_if(contents.PlaceOf(one).folders, &rules::Place::Folder::gives_value),
        one.name);
  };
  for (const std::string& name : contents.NamesOf(file.id, contents.PlaceOf(file))) {
    const rules::Published other{name, file.id};
    LACUNA_ASSIGN(const bool has_it, contents.Has(other));
    if (has_it && !contents.IsAskedDuplicate(other) && rank(other) < rank(file)) return name;
  }
  return std::string();
}

}  // namespace

Result<std::vector<Double>> FindDoubles(Table& table, const Snapshot& snapshot,
                                        const Workspace& workspace) {
  const format::Root& root = snapshot.root;
  LACUNA_ASSIGN(const Files all, rules::ListPublished(root.tree, table));
  LACUNA_ASSIGN(rules::Contents contents, rules::Contents::Open(root, table));
  std::vector<Digest> ids;
  ids.reserve(all.size());
  for (const auto& [name, named] : all) ids.push_back(named.id);
  LACUNA_TRY(contents.Load(ids));
  // An earlier release may have added files since the notes were begun.
  for (const auto& [name, named] : all) {
    contents.Recall({name, named.id}, rules::Place::Of(named.entry.partition));
  }
  Rewrites rewrites;
  LACUNA_TRY(AddResorts(table, root.number, rewrites));
  LACUNA_ASSIGN(const bool synced, IsSynced(table, root.tree));
  if (!synced) LACUNA_TRY(AddExportedParts(table, root.tree, all, contents, rewrites));
  LACUNA_ASSIGN(const auto cut, FindCut(table, all, workspace));
  rules::PlaceComparer places(root.columns);
  std::vector<Double> doubles;
  for (const auto& [name, named] : all) {
    const rules::Published file{name, named.id};
    if (contents.IsAskedDuplicate(file)) continue;
    LACUNA_ASSIGN(const std::string rewrite, FindRewrite(rewrites, file, places, contents));
    LACUNA_ASSIGN(const std::string twin,
                  rewrite.empty() ? FindTwin(file, cut, contents) : rewrite);
    if (twin.empty()) continue;
    LACUNA_ASSIGN(const std::optional<uint64_t> rows, CountRowsOf(table, name, named, workspace));
    if (rows != 0) doubles.push_back({name, named.entry.name, twin, !rewrite.empty()});
  }
  return doubles;
}

}  // namespace lacuna::publish
