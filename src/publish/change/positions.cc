#include "publish/change/positions.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "format/columns/widening.h"
#include "format/moves/move_pages.h"
#include "publish/change/facts.h"
#include "publish/change/moved_keys.h"
#include "publish/change/moved_rows.h"
#include "publish/record/extent.h"
#include "rules/placing.h"

namespace lacuna::publish {
namespace {

using format::FileEntry;
using Kind = rules::Position::Kind;

// `head` with only its timestamps, or else its dates, or else its integers.
format::Root WithClocks(format::Root head) {
  const auto rank = [](const format::Column& column) {
    const std::string& type = column.type;
    if (type.ends_with("[]")) return 3;
    if (type.starts_with("TIMESTAMP")) return 0;
    return type == "DATE" ? 1 : format::RangeOf(type) || type.starts_with("TIME") ? 2 : 3;
  };
  int best = 2;
  for (const format::Column& column : head.columns) best = std::min(best, rank(column));
  std::erase_if(head.columns, [&](const format::Column& column) { return rank(column) != best; });
  return head;
}

rules::Spans SpansOf(std::span<const format::Bounds> columns) {
  rules::Spans spans;
  for (const format::Bounds& bounds : columns) {
    const auto* min = bounds.min ? std::get_if<format::Int128>(&*bounds.min) : nullptr;
    const auto* max = bounds.max ? std::get_if<format::Int128>(&*bounds.max) : nullptr;
    spans.emplace_back();
    if (min != nullptr && max != nullptr) spans.back() = {*min, *max};
  }
  return spans;
}

uint64_t PartitionKeyOf(const FileEntry& file) {
  std::string values;
  for (const auto& value : file.partition) values += value.text.value_or("") + '/';
  return FastHash(values);
}

Status AddLeavers(Table& table, const format::Root& clocks, const Terms& terms,
                  std::span<const rules::Published> leaving, bool cuts,
                  rules::Arrangement& arrangement) {
  std::vector<std::string> names(leaving.size());
  std::ranges::transform(leaving, names.begin(), &rules::Published::name);
  LACUNA_ASSIGN(const auto found, format::FindFiles(clocks.tree, table, names));
  LACUNA_ASSIGN(const std::vector<Extent> extents, OwnExtentsOf(table, clocks, leaving));
  LACUNA_ASSIGN(const auto keys, clocks.tree.moves ? KeysOfFiles(table, clocks.tree, leaving)
                                                   : std::vector<std::string>(leaving.size()));
  for (size_t i = 0; i < names.size(); ++i) {
    arrangement.leavers.push_back(
        {terms.Of(names[i]), PartitionKeyOf(found[i].value_or(format::NamedFile()).entry),
         extents[i].is_shared ? rules::Spans(clocks.columns.size()) : SpansOf(extents[i].columns),
         !keys[i].empty() || (cuts && IsMergedName(names[i]))});
  }
  return {};
}

Status AddStaying(Table& table, const format::Root& clocks,
                  std::span<const rules::Published> leaving, rules::Arrangement& arrangement) {
  std::set<std::string> names;
  for (const rules::Published& file : leaving) names.insert(file.name);
  LACUNA_ASSIGN(const std::vector<FileEntry> files, format::ListFiles(clocks.tree, table));
  LACUNA_ASSIGN(const auto found,
                format::FindFiles(clocks.tree, table, std::vector(names.begin(), names.end())));
  std::set<std::string> merged;
  for (const std::optional<format::NamedFile>& named : found) {
    if (named && named->absorbed) merged.insert(named->entry.name);
  }
  arrangement.cuts_merged = !merged.empty();
  std::vector<rules::Spans>& staying = arrangement.staying.emplace();
  size_t last_leavers = 0;
  for (const FileEntry& file : files) {
    last_leavers = names.contains(file.name) ? last_leavers + 1 : 0;
    if (last_leavers == 0 && !merged.contains(file.name))
      staying.push_back(SpansOf(ExtentOf(file, clocks).columns));
  }
  arrangement.leavers_are_last = last_leavers == leaving.size();
  return {};
}

Result<bool> DeletesOneRun(Table& table, const format::Tree& tree, const Removed& removed) {
  const auto names = std::views::keys(removed.chosen);
  LACUNA_ASSIGN(const auto files,
                LocateFiles(tree, table, std::vector(names.begin(), names.end())));
  const Result<format::Moves> moves = format::LoadMoves(tree, table);
  if (!moves.ok())
    return moves.error().reason == Reason::kNotHere ? Result<bool>(false) : moves.error();
  std::vector<format::Marks::Run> indexes;
  for (const format::LocatedFile& file : files) {
    const format::Marks& rows = removed.chosen.at(file.entry.name).rows;
    const format::Marks own = rows.AfterErasing(file.entry.marks).Shifted(file.rows_before);
    std::ranges::copy(own.runs(), std::back_inserter(indexes));
  }
  const format::Marks deleted = format::Marks::OfRuns(std::move(indexes));
  std::vector<format::Marks::Run> numbers;
  for (const auto& [rows, number, move] : moves->StretchesAt({0, tree.summary.rows})) {
    const format::Marks some = deleted.Slice(rows).Shifted(number);
    std::ranges::copy(some.runs(), std::back_inserter(numbers));
  }
  return format::Marks::OfRuns(std::move(numbers)).runs().size() == 1;
}

// Many files may share one long list.
void AddForebears(const Change& change, std::span<const FileEntry> entries,
                  const std::map<std::string_view, size_t>& leavers,
                  rules::Arrangement& arrangement) {
  std::map<const void*, std::shared_ptr<std::vector<size_t>>> numbered;
  for (size_t i = 0; i < entries.size(); ++i) {
    const auto known = change.forebears.find(entries[i].name);
    if (known == change.forebears.end()) continue;
    auto& numbers = numbered[known->second.get()];
    if (!numbers) {
      numbers = std::make_shared<std::vector<size_t>>();
      for (const std::string& name : *known->second) {
        if (leavers.contains(name)) numbers->push_back(leavers.at(name));
      }
      std::ranges::sort(*numbers);
    }
    arrangement.comers[i].forebears = numbers;
  }
}

Error PlaceInDoubt(const Change& change, const StagedFile& file, const std::string& leaver) {
  const TypedCommand& typed = change.typed;
  return Fail(Code::kConflict, Reason::kPlaceInDoubt,
              "nothing was committed: the bounds of {} don't tell where it goes in the table's "
              "order. To add the new files at the end: `{}`. To put them where the old rows were: "
              "`{}`{} [place_in_doubt]",
              file.source.string(), typed.With("--append").Text(),
              (change.terms.empty() ? typed.With("--before", leaver) : typed.Replacing()).Text(),
              change.terms.size() > 1
                  ? ". That keeps them together, so give files that belong apart a command each"
                  : "");
}

}  // namespace

Result<std::vector<Placed>> FindPositions(Table& table, const format::Root& head,
                                          const Change& change, const Removed& removed,
                                          const Arrivals& arrivals,
                                          std::span<const rules::Published> leaving,
                                          std::span<const FileEntry> entries) {
  std::vector<Placed> places(entries.size());
  for (size_t i = 0; i < places.size(); ++i) places[i].entry = i;
  if (leaving.empty() || entries.empty()) return places;
  const format::Root clocks = WithClocks(head);
  rules::PlaceComparer comparer(head.columns, change.columns.rename);
  const Terms terms(change.terms, comparer);
  rules::Arrangement arrangement{.terms = terms.all()};
  for (const format::Column& column : clocks.columns) {
    const format::Bounds all = format::TreeNode(head.tree).BoundsOf(column);
    arrangement.table.push_back(SpansOf({&all, 1}).front());
    arrangement.has_times = column.type == "DATE" || column.type.starts_with("TIMESTAMP");
  }
  LACUNA_TRY(AddLeavers(table, clocks, terms, leaving, change.deletes(), arrangement));
  if (change.deletes() && !change.upserts() && entries.size() > 1) {
    LACUNA_ASSIGN(arrangement.deletes_one_run, DeletesOneRun(table, head.tree, removed));
  }
  LACUNA_ASSIGN(const auto scopes, FindMovedScopes(table, head, change, terms));
  for (size_t i = 0; i < leaving.size(); ++i) {
    arrangement.leavers[i].keeps_rows = removed.thinned.contains(leaving[i].name);
    if (scopes.contains(leaving[i].name)) arrangement.leavers[i].term = scopes.at(leaving[i].name);
  }

  std::map<std::string_view, size_t> by_name;
  for (const rules::Published& file : leaving) by_name.emplace(file.name, by_name.size());
  for (const FileEntry& entry : entries) {
    Arrivals::Link link = arrivals.links.at(entry.name);
    if (const auto known = change.predecessors.find(entry.name); known != change.predecessors.end())
      link.namesakes.insert(link.namesakes.begin(), known->second);
    const auto namesake = std::ranges::find_if(
        link.namesakes, [&](const std::string& name) { return by_name.contains(name); });
    arrangement.comers.push_back(
        {link.file->intent, link.term,
         namesake == link.namesakes.end() ? std::nullopt : std::optional(by_name.at(*namesake)),
         link.run, PartitionKeyOf(entry), SpansOf(ExtentOf(entry, clocks).columns)});
  }
  AddForebears(change, entries, by_name, arrangement);

  std::vector<rules::Position> positions = rules::PlaceFiles(arrangement);
  if (std::ranges::count(positions, Kind::kUnproved, &rules::Position::kind) > 0) {
    LACUNA_TRY(AddStaying(table, clocks, leaving, arrangement));
    positions = rules::PlaceFiles(arrangement);
  }
  for (size_t i = 0; i < entries.size(); ++i) {
    if (positions[i].kind == Kind::kInPlace) places[i].leaver = positions[i].leaver;
    // Nobody is there to be asked by a sync, and a list without --based-on is no part of a rewrite.
    const StagedFile& file = *arrivals.links.at(entries[i].name).file;
    if (change.operation == kSyncOperation || (change.based_on && !file.intent.rewrites)) continue;
    if (positions[i].kind == Kind::kUnproved)
      return PlaceInDoubt(change, file, leaving.back().name);
  }
  std::ranges::stable_sort(places, {}, [&](const Placed& placed) {
    const std::optional<size_t> next = positions[placed.entry].ahead_of;
    return std::pair(next.value_or(placed.entry), !next);
  });
  return places;
}

}  // namespace lacuna::publish
