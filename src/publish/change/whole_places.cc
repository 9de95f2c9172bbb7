// A correction is stored apart from its rows' places. So a file that loads those rows again must
// not stand where the correction was stored, but as a whole where they stood.
#include <algorithm>
#include <map>
#include <ranges>

#include "publish/change/carrier.h"
#include "publish/change/moved_rows.h"
#include "publish/change/woven_rewrites.h"

namespace lacuna::publish {
namespace {

using format::FileEntry;
using format::LocatedFile;
using format::Marks;

Result<std::vector<Twins::Pair>> TwinsInOrder(Table& table, const Newcomers& coming,
                                              const Marks& rows, const Workspace& workspace) {
  LACUNA_ASSIGN(Twins twins, FindTwins(table, coming, rows, workspace));
  std::ranges::sort(twins.pairs, {}, [&](const Twins::Pair& pair) {
    return coming.listed.moves.NumberOf(pair.old_index);
  });
  return std::move(twins.pairs);
}

// In the table's order.
std::optional<uint64_t> FirstMoved(const format::Moves& moves, const Marks& rows) {
  for (const format::Moves::Move& move : moves.all()) {
    const Marks own = rows.Slice(move.rows);
    if (!own.empty()) return move.rows.first + own.runs().front().first;
  }
  return std::nullopt;
}

// Whether a row that stays stands between two of those, which are in the table's order.
bool AreBroken(const Newcomers& coming, std::span<const Twins::Pair> pairs) {
  const format::Moves& moves = coming.listed.moves;
  const uint64_t first = moves.NumberOf(pairs.front().old_index);
  const uint64_t end = moves.NumberOf(pairs.back().old_index) + 1;
  const auto has_staying_row = [&](const format::Moves::Stretch& some) {
    const uint64_t from = std::max(first, some.number);
    const uint64_t to = std::min(end, some.number + some.rows.count);
    return from < to &&
           coming.leaving.CountIn({some.rows.first + from - some.number, to - from}) < to - from;
  };
  return std::ranges::any_of(moves.StretchesAt({0, coming.listed.starts.back()}), has_staying_row);
}

// For each of the new files, which bounds have put in the place of the file `leaver`: the moved row
// at whose place it stands. None if some of the leaver's rows went from where they are stored, or
// if the file corrects scattered rows, or some whose places are `lasting`.
Result<std::vector<std::optional<uint64_t>>> FindPlacesOfCorrection(Table& table,
                                                                    const Newcomers& coming,
                                                                    const std::string& leaver,
                                                                    const Marks& lasting,
                                                                    const Workspace& workspace) {
  std::vector<std::optional<uint64_t>> places(coming.files.size());
  LACUNA_ASSIGN(Marks rows,
                RowsOfFiles(table, coming.before, coming.listed, {&leaver, 1}, workspace));
  rows = Common(rows, coming.leaving);
  const Marks moved = MovedRows(coming.listed.moves);
  if (!rows.Without(moved).empty()) return places;
  std::optional<uint64_t> place = FirstMoved(coming.listed.moves, rows.Without(lasting));
  if (!place && !rows.empty()) return places;
  // A deletion also erases rows that were marked, whose places later corrections may have.
  if (rows.empty()) rows = Common(moved, coming.leaving);

  LACUNA_ASSIGN(const auto pairs, TwinsInOrder(table, coming, rows, workspace));
  std::map<std::string_view, std::vector<Twins::Pair>> by_file;
  for (const Twins::Pair& pair : pairs) by_file[pair.file].push_back(pair);
  const auto lasts = [&](const Twins::Pair& pair) { return lasting.Contains(pair.old_index); };
  // A file without a twin follows the one before.
  for (size_t i = 0; i < places.size(); ++i) {
    if (const auto& own = by_file[coming.files[i]->name]; !own.empty()) {
      if (std::ranges::any_of(own, lasts) || AreBroken(coming, own)) continue;
      place = own.front().old_index;
    }
    places[i] = place;
  }
  return places;
}

// Whether upserts took the last rows of some file of that name, or in that folder.
Result<bool> WasEmptiedByUpserts(Table& table, const format::Root& head, const std::string& term) {
  LACUNA_ASSIGN(rules::Contents contents, rules::Contents::Open(head, table));
  LACUNA_ASSIGN(const std::vector<rules::Published> files, contents.FilesBelow(term));
  for (const rules::Published& file : files) {
    if (!term.ends_with('/') && file.name != term) continue;
    LACUNA_ASSIGN(const auto corrections, contents.HeirsOfEmptied(file));
    if (!corrections.empty()) return true;
  }
  return false;
}

}  // namespace

Status Carrier::FindOwnHomes(const LocatedFile& old) {
  const Marks::Run all{old.rows_before, old.entry.live_rows()};
  if (change_.upserts() && heirs_.at(old.entry.name).size() < 2) return {};
  std::map<uint32_t, std::vector<Marks::Run>> by_home;
  for (const uint32_t place : moves_.Taking(all))
    by_home[moves_.all()[place].home].push_back(moves_.all()[place].rows);
  if (all.count == 0 || by_home.empty()) return {};
  std::optional<RowParts> parts;
  if (IsMergedName(old.entry.name)) {
    Result<RowParts> read = RowParts::Read(table_, old.entry, workspace_.temp_dir);
    if (!read.ok()) return UnlessLost(read.error());
    parts = *std::move(read);
  }
  for (auto& [home, runs] : by_home) {
    const std::string& name = moves_.homes()[home];
    const Marks stored = Marks::OfRuns(std::move(runs)).Slice(all).BeforeErasing(old.entry.marks);
    const auto is_its = [&](const Marks::Run& run) {
      if (!parts) return old.entry.name == name;
      const auto rows = std::views::iota(run.first, run.end());
      return std::ranges::any_of(rows, [&](uint64_t row) { return parts->NameOf(row) == name; });
    };
    if (std::ranges::any_of(stored.runs(), is_its)) own_homes_.insert(name);
  }
  return {};
}

// `before` is the index of a moved row.
void Carrier::PlaceWhole(uint64_t before, const std::function<bool(const FileEntry&)>& is_meant) {
  std::erase_if(unplaced_, [&](const FileEntry* file) {
    if (!is_meant(*file)) return false;
    if (file->live_rows() > 0)
      corrections_.push_back(
          {before, first_index_.at(file->name), "", file->live_rows(), file->name});
    return true;
  });
}

// The first row that stands in the place of a home, by its name.
std::map<std::string_view, uint64_t> Carrier::StartsOfOwnHomes() const {
  std::map<std::string_view, uint64_t> starts;
  for (const format::Moves::Move& move : moves_.all()) {
    const std::string& home = moves_.homes()[move.home];
    if (own_homes_.contains(home)) starts.emplace(home, move.rows.first);
  }
  return starts;
}

// --before may name a file that has taken the place of another.
void Carrier::PlaceLateFiles() {
  for (const auto& [home, start] : StartsOfOwnHomes())
    PlaceWhole(start, [&](const FileEntry& file) { return Staged(file).before == home; });
  for (const auto& [name, old] : old_) {
    const Marks::Run rows{old.rows_before, old.entry.live_rows()};
    const auto is_late = [&](const FileEntry& file) { return Staged(file).before == name; };
    const std::span<const uint32_t> taking = moves_.Taking(rows);
    if (rows.count == 0 || taking.empty()) continue;
    if (std::ranges::all_of(moves_.StretchesAt(rows), &format::Moves::Stretch::move))
      PlaceWhole(moves_.all()[std::ranges::min(taking)].rows.first, is_late);
  }
}

// If a deletion takes only rows of corrections, and their moved ones are neighbours.
Status Carrier::PlaceInDeletedSpan() {
  std::map<uint64_t, Marks::Run> deleted;  // by number
  for (const auto& [name, chosen] : done_.removed.chosen) {
    const LocatedFile& old = old_.at(name);
    const Marks rows = chosen.rows.AfterErasing(old.entry.marks).Shifted(old.rows_before);
    const size_t known = deleted.size();
    for (const Marks::Run& run : rows.runs()) {
      for (const uint32_t place : moves_.Taking(run)) {
        const Marks::Run& moved = moves_.all()[place].rows;
        const uint64_t first = std::max(run.first, moved.first);
        deleted[moves_.NumberOf(first)] = {first, std::min(run.end(), moved.end()) - first};
      }
    }
    if (deleted.size() == known) return {};
  }
  const auto are_apart = [](const auto& a, const auto& b) {
    return a.first + a.second.count != b.first;
  };
  if (deleted.empty() || std::ranges::adjacent_find(deleted, are_apart) != deleted.end()) return {};
  const Marks leaving = LeavingRows();
  const Marks moved = Common(leaving, MovedRows(moves_));
  std::vector<const FileEntry*> files = unplaced_;
  std::erase_if(files, [&](const FileEntry* file) { return Staged(*file).intent.appends; });
  if (files.empty()) return {};
  LACUNA_ASSIGN(const Newcomers coming, AsNewcomers(leaving, files));
  LACUNA_ASSIGN(const auto pairs, TwinsInOrder(table_, coming, moved, workspace_));
  std::map<std::string_view, size_t> first_twins;
  for (const Twins::Pair& pair : pairs) first_twins.emplace(pair.file, first_twins.size());
  // They go by their first twins, and one that has none follows the file that was given before it.
  std::multimap<size_t, std::string_view> meant;
  for (size_t rank = 0; const StagedFile* file : done_.arrivals.files) {
    const std::string& name = file->entry.name;
    if (file->intent.appends) continue;
    const auto twin = first_twins.find(name);
    const auto leaver = done_.arranged.leavers.find(name);
    if (leaver == done_.arranged.leavers.end()) {
      // One that bounds have put last may be a window's next file.
      if (twin == first_twins.end()) continue;
    } else {
      // It may have the place of a merged file's part that is no correction.
      LACUNA_ASSIGN(const Marks rows, RowsOfFiles(table_, done_.before, coming.listed,
                                                  {&leaver->second, 1}, workspace_));
      if (!Common(rows, leaving).empty() && Common(rows, moved).empty()) continue;
    }
    if (twin != first_twins.end()) rank = twin->second;
    meant.emplace(rank, name);
  }
  for (const std::string_view name : std::views::values(meant))
    PlaceWhole(deleted.begin()->second.first,
               [&](const FileEntry& file) { return file.name == name; });
  return {};
}

// Whether each file that the term takes out has moved rows, or is one of `corrections`.
Result<bool> Carrier::HasOnlyCorrections(size_t term, std::set<std::string> corrections) {
  std::set<std::string> read;
  for (const Removal& removal : change_.removals) {
    if (terms_.Of(removal.name) != term || IsMergedName(removal.name)) continue;
    LACUNA_ASSIGN(const auto found, format::FindFiles(done_.before, table_, {&removal.name, 1}));
    const LocatedFile& old = old_.at(found.front().value_or(format::NamedFile()).entry.name);
    const Marks::Run rows{old.rows_before, old.entry.live_rows()};
    std::vector<Marks::Run> moved;
    if (read.insert(old.entry.name).second) {
      for (const uint32_t place : moves_.Taking(rows)) moved.push_back(moves_.all()[place].rows);
    }
    const Marks stored = Marks::OfRuns(std::move(moved)).Slice(rows).BeforeErasing(old.entry.marks);
    if (!stored.empty()) corrections.insert(old.entry.name);
    if (!stored.empty() && IsMergedName(old.entry.name)) {
      const Result<RowParts> parts = RowParts::Read(table_, old.entry, workspace_.temp_dir);
      if (!parts.ok() && parts.error().reason == Reason::kNotHere) return false;
      LACUNA_TRY(parts);
      for (const Marks::Run& run : stored.runs()) {
        for (uint64_t row = run.first; row < run.end(); ++row)
          corrections.insert(parts->NameOf(row));
      }
    }
    if (!corrections.contains(removal.name)) return false;
  }
  return true;
}

// Once upserts have emptied all the files of a scope, only their moved rows tell where it was.
Status Carrier::PlaceReloaded() {
  const bool is_alone = std::ranges::count(std::views::values(change_.terms), true) == 1;
  LACUNA_ASSIGN(const auto keys, KeysOfLeavers(table_, done_.before, change_));
  std::set<size_t> placed;  // by a file that stands where it is stored
  for (const Removal& removal : change_.removals) {
    if (scopes_.contains(removal.name) && !keys.contains(removal.name))
      placed.insert(scopes_.at(removal.name));
  }
  std::vector<bool> seen_homes(moves_.homes().size());
  std::set<size_t> seen_terms;
  // A re-sort may have given another day's rows this home, so those that leave say more.
  const Marks leaving = LeavingRows();
  std::vector<format::Moves::Move> moves(moves_.all().begin(), moves_.all().end());
  std::ranges::stable_partition(moves,
                                [&](const auto& move) { return leaving.CountIn(move.rows) > 0; });
  for (const format::Moves::Move& move : moves) {
    if (seen_homes[move.home]) continue;
    seen_homes[move.home] = true;
    const std::string& home = moves_.homes()[move.home];
    std::optional<size_t> term = terms_.Of(home);
    if (!term && scopes_.contains(home) && !placed.contains(scopes_.at(home)))
      term = scopes_.at(home);
    if (!term || !terms_.all()[*term].replaces || !seen_terms.insert(*term).second) continue;
    if (own_homes_.contains(home) && ClaimsRewrite(change_)) continue;
    // An upsert of late rows is no better guide, unless the home has a place of its own.
    LACUNA_ASSIGN(const auto found, format::FindFiles(done_.before, table_, {&home, 1}));
    std::set<std::string> upserted;
    if (!found.front() || own_homes_.contains(home))
      std::ranges::copy(std::views::keys(keys), std::inserter(upserted, upserted.end()));
    LACUNA_ASSIGN(const bool has_no_place, HasOnlyCorrections(*term, std::move(upserted)));
    PlaceWhole(move.rows.first, [&](const FileEntry& file) {
      const std::optional<size_t> own = terms_.Of(file.name);
      return has_no_place && !Staged(file).intent.appends &&
             (own ? own == term : is_alone && !Staged(file).from_folder);
    });
  }
  return {};
}

// A file that came back so leaves its place to whatever replaces it. But only keys can put a
// rewrite around the corrections that stay.
void Carrier::PlaceHeirsOfReloaded() {
  if (change_.deletes() || own_homes_.empty()) return;
  std::map<std::string_view, uint64_t> starts = StartsOfOwnHomes();
  const Marks leaving = LeavingRows();
  for (const format::Moves::Move& move : moves_.all()) {
    if (ClaimsRewrite(change_) && leaving.CountIn(move.rows) < move.rows.count)
      starts.erase(moves_.homes()[move.home]);
  }
  for (const auto& [home, start] : starts) {
    PlaceWhole(start, [&](const FileEntry& file) {
      const auto leaver = done_.arranged.leavers.find(file.name);
      return leaver != done_.arranged.leavers.end() && leaver->second == home;
    });
  }
}

// For files whose places only bounds have told.
Status Carrier::PlaceAtCorrections(const Marks& leaving, const Marks& lasting) {
  std::map<std::string, std::vector<const FileEntry*>> by_leaver;
  for (const FileEntry* file : unplaced_) {
    const auto leaver = done_.arranged.leavers.find(file->name);
    if (leaver != done_.arranged.leavers.end() && !Staged(*file).intent.is_stated() &&
        !ClaimsRewrite(change_) &&
        (change_.deletes() || done_.arrivals.links.at(file->name).namesakes.empty()))
      by_leaver[leaver->second].push_back(file);
  }
  for (const auto& [leaver, files] : by_leaver) {
    LACUNA_ASSIGN(const Newcomers coming, AsNewcomers(leaving, files));
    LACUNA_ASSIGN(const auto places,
                  FindPlacesOfCorrection(table_, coming, leaver, lasting, workspace_));
    for (auto file = files.begin(); const std::optional<uint64_t>& place : places) {
      if (place) PlaceWhole(*place, [&](const FileEntry& one) { return &one == *file; });
      ++file;
    }
  }
  return {};
}

// A re-sort gives the rows of an emptied file another home, and then only keys tell its place.
Status Carrier::PlaceReloadedAfterSort(const Marks& leaving, const Marks& lasting) {
  LACUNA_ASSIGN(const auto with_files, TermsWithFiles(table_, done_.before, change_, terms_));
  format::Root head = draft_.root;
  head.tree = done_.before;
  for (const auto& [name, replaces] : change_.terms) {
    const std::optional<size_t> term = terms_.Of(name);
    const auto is_its = [&](const FileEntry& file) {
      return terms_.Of(file.name) == term && !Staged(file).intent.appends;
    };
    std::vector<const FileEntry*> files = unplaced_;
    std::erase_if(files, [&](const FileEntry* file) { return !is_its(*file); });
    if (!replaces || !term || with_files.contains(term) || files.empty()) continue;
    LACUNA_ASSIGN(const bool was_emptied, WasEmptiedByUpserts(table_, head, name));
    if (!was_emptied) continue;
    LACUNA_ASSIGN(const Newcomers coming, AsNewcomers(leaving, files));
    LACUNA_ASSIGN(const auto pairs, TwinsInOrder(table_, coming, lasting, workspace_));
    if (!pairs.empty() && !AreBroken(coming, pairs)) PlaceWhole(pairs.front().old_index, is_its);
  }
  return {};
}

}  // namespace lacuna::publish
