#include "publish/change/carried_moves.h"

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>

#include "format/live.h"
#include "format/moves/move_pages.h"
#include "publish/change/carrier.h"
#include "publish/change/moved_keys.h"
#include "publish/change/moved_rows.h"
#include "publish/change/woven_rewrites.h"
#include "publish/merge/deletion.h"

namespace lacuna::publish {
namespace {

using format::FileEntry;
using format::LocatedFile;
using format::Marks;

Marks AllOf(uint64_t rows) { return Marks::OfRuns({{0, rows}}); }

// The new files, but for those that are only added.
std::vector<const FileEntry*> ListReplacing(const Rearranged& done) {
  std::vector<const FileEntry*> files;
  const auto add = [&](const FileEntry& file) {
    const auto link = done.arrivals.links.find(file.name);
    if (link == done.arrivals.links.end()) return;
    const rules::Intent& intent = link->second.file->intent;
    if (!intent.appends || intent.replaces) files.push_back(&file);
  };
  for (const auto& [inputs, outputs] : done.edit.replace) std::ranges::for_each(outputs, add);
  std::ranges::for_each(done.edit.append, add);
  return files;
}

}  // namespace

Status Carrier::Run() {
  LACUNA_ASSIGN(moves_, format::LoadMoves(done_.before, table_));
  if (!change_.deletes() && !done_.arrivals.files.empty() && !ClaimsRewrite(change_)) {
    Result<format::Moves> all = WithIdleMoves(table_, done_.before, moves_, change_, workspace_);
    if (!all.ok() && !KeysCannotTell(all.error())) return all.error();
    if (all.ok()) moves_ = *std::move(all);
  }
  if (moves_.all().empty() && !change_.upserts()) return {};
  LACUNA_TRY(ListSuccessions());
  if (change_.upserts()) {
    LACUNA_TRY(PlaceUpserted());
  } else if (!done_.arrivals.files.empty()) {
    format::Root head = draft_.root;
    head.tree = done_.before;
    LACUNA_ASSIGN(scopes_, FindMovedScopes(table_, head, change_, terms_));
    PlaceLateFiles();
    LACUNA_TRY(UnlessLost(PlaceInDeletedSpan()));
    LACUNA_TRY(PlaceReloaded());
    PlaceHeirsOfReloaded();
    LACUNA_TRY(UnlessLost(PlaceByKeys()));
    if (!change_.deletes()) LACUNA_TRY(UnlessLost(SeeToParted()));
    LACUNA_TRY(SettleDoubts());
  }
  std::ranges::stable_sort(corrections_, {}, &format::Correction::old_index);
  auto after =
      format::MovesAfter(moves_, done_.before.summary.rows, successions_, corrections_, anchors_);
  // A feed that keeps correcting its last bar would otherwise leave a move for every bar.
  if (LiveOf(draft_.root) && !done_.edit.append.empty())
    after.DropIdle(first_index_.at(done_.edit.append.front().name));
  return format::StoreMoves(std::move(after), draft_.root.tree, draft_.pages);
}

Status Carrier::ListSuccessions() {
  for (const auto& [name, file] : done_.removed.thinned) heirs_[name] = {&file, 1};
  for (const auto& [inputs, outputs] : done_.edit.replace) heirs_[inputs.front()] = outputs;
  const auto names = std::views::keys(heirs_);
  LACUNA_ASSIGN(std::vector<LocatedFile> files,
                LocateFiles(done_.before, table_, std::vector(names.begin(), names.end())));
  std::ranges::sort(files, {}, &LocatedFile::key);
  for (const LocatedFile& file : files) {
    old_[file.entry.name] = file;
    LACUNA_TRY(FindOwnHomes(file));
    LACUNA_TRY(AddSuccession(file, heirs_.at(file.entry.name)));
  }
  return AddSuccession({.rows_before = done_.before.summary.rows}, done_.edit.append);
}

Status Carrier::AddSuccession(const LocatedFile& old, std::span<const FileEntry> heirs) {
  next_index_ += old.rows_before - (successions_.empty() ? 0 : successions_.back().old.end());
  format::Succession& succession =
      successions_.emplace_back(Marks::Run{old.rows_before, old.entry.live_rows()});
  for (const FileEntry& heir : heirs) {
    if (done_.arrivals.links.contains(heir.name)) unplaced_.push_back(&heir);
    LACUNA_ASSIGN(Marks kept, RowsKept(old.entry, heir));
    succession.heirs.push_back({heir.live_rows(), std::move(kept)});
    first_index_[heir.name] = std::exchange(next_index_, next_index_ + heir.live_rows());
  }
  if (heirs.size() < 2 || succession.old.count == 0) return {};
  LACUNA_TRY(UnlessLost(FindPartStarts(old, heirs, succession)));
  return FindHomes(heirs, succession);
}

Status Carrier::FindPartStarts(const LocatedFile& old, std::span<const FileEntry> heirs,
                               format::Succession& succession) {
  if (!IsMergedName(old.entry.name)) return {};
  LACUNA_ASSIGN(const RowParts parts, RowParts::Read(table_, old.entry, workspace_.temp_dir));
  for (size_t i = 0; i < heirs.size(); ++i) {
    const auto leaver = done_.arranged.leavers.find(heirs[i].name);
    if (leaver == done_.arranged.leavers.end()) continue;
    if (const std::optional<uint64_t> row = parts.FirstRowOf(leaver->second))
      succession.heirs[i].part_start = *row - old.entry.marks.CountIn({0, *row});
  }
  return {};
}

Result<Marks> Carrier::RowsKept(const FileEntry& old, const FileEntry& heir) const {
  if (done_.arrivals.links.contains(heir.name)) return Marks();
  Marks lost = heir.id == old.id ? heir.marks : Marks();
  if (const auto own = done_.removed.chosen.find(old.name); own != done_.removed.chosen.end())
    lost = own->second.rows;
  lost = lost.AfterErasing(old.marks);
  const Pieces& pieces = done_.arranged.pieces;
  if (const auto piece = pieces.find(heir.name); piece != pieces.end()) {
    const auto& [merged, without] = piece->second;
    LACUNA_ASSIGN(const Marks others, LiveRowsOf(table_, merged, without, workspace_.temp_dir));
    lost = lost.With(others.BeforeErasing(lost));
  }
  Marks kept = AllOf(old.live_rows()).Without(lost);
  LACUNA_CHECK(kept.count() <= heir.live_rows());
  return kept;
}

Status Carrier::FindHomes(std::span<const FileEntry> heirs, format::Succession& succession) {
  const auto anchor = &format::Moves::Move::anchor;
  std::set<uint32_t> homes;
  for (auto move = std::ranges::lower_bound(moves_.all(), succession.old.first, {}, anchor);
       move != moves_.all().end() && move->anchor <= succession.old.end(); ++move)
    if (!own_homes_.contains(moves_.homes()[move->home])) homes.insert(move->home);
  std::vector<std::string> names;
  names.reserve(homes.size());
  for (const uint32_t home : homes) names.push_back(moves_.homes()[home]);
  LACUNA_ASSIGN(const auto found, format::FindFiles(draft_.root.tree, drafted_, names));
  for (size_t i = 0; i < names.size(); ++i) {
    const std::string holder = found[i].value_or(format::NamedFile()).entry.name;
    const auto heir = std::ranges::find(heirs, holder, &FileEntry::name);
    if (heir != heirs.end() && !done_.arrivals.links.contains(holder))
      succession.heirs[heir - heirs.begin()].homes.insert(names[i]);
  }
  return {};
}

// `chosen` has one key for each of its rows.
Status Carrier::Note(const LocatedFile& old, const Chosen& chosen, Replaced& replaced) {
  const bool is_merged = IsMergedName(old.entry.name);
  if (is_merged) {
    LACUNA_ASSIGN(parts_.emplace_back(), RowParts::Read(table_, old.entry, workspace_.temp_dir));
  }
  auto key = chosen.keys.begin();
  std::span<const Marks::Run> marks = old.entry.marks.runs();
  uint64_t marked = 0;
  for (const Marks::Run& run : chosen.rows.runs()) {
    for (; !marks.empty() && marks.front().first < run.first; marks = marks.subspan(1))
      marked += marks.front().count;
    for (uint64_t row = run.first; row < run.end(); ++row) {
      const format::Correction one{old.rows_before + row - marked, 0,
                                   is_merged ? parts_.back().NameOf(row) : old.entry.name};
      std::optional<format::Correction>& known = replaced.at(*key++);
      if (!known || moves_.NumberOf(one.old_index) < moves_.NumberOf(known->old_index)) known = one;
    }
  }
  return {};
}

// The file's rows have those keys.
void Carrier::Place(const std::string& file,
                    std::span<const std::optional<format::Correction>> replaced) {
  for (uint64_t index = first_index_.at(file); const auto& old : replaced) {
    if (old) corrections_.push_back({old->old_index, index, old->old_file});
    ++index;
  }
}

Status Carrier::PlaceUpserted() {
  uint64_t keys = 0;
  for (const StagedFile& file : change_.files) keys += file.entry.stored_rows;
  Replaced replaced(keys);
  for (const auto& [name, chosen] : done_.removed.chosen)
    LACUNA_TRY(Note(old_.at(name), chosen, replaced));
  for (std::span rest(replaced); const StagedFile& file : change_.files) {
    if (done_.arrivals.links.contains(file.entry.name))
      Place(file.entry.name, rest.first(file.entry.stored_rows));
    rest = rest.subspan(file.entry.stored_rows);
  }
  return {};
}

const StagedFile& Carrier::Staged(const FileEntry& arrival) const {
  return *done_.arrivals.links.at(arrival.name).file;
}

// Of the moved rows that leave, those whose places outlast them: the rows around them stay.
Result<Marks> Carrier::RowsWithLastingPlaces(const Marks& leaving) {
  std::set<std::string_view> names;
  for (const Removal& removal : change_.removals) names.insert(removal.name);
  LACUNA_ASSIGN(const auto homes, format::FindFiles(done_.before, table_, moves_.homes()));
  std::vector<bool> stays;
  for (const std::string& home : moves_.homes()) {
    const std::string holder = homes[stays.size()].value_or(format::NamedFile()).entry.name;
    stays.push_back(!names.contains(home) && !names.contains(holder) && !terms_.Of(home) &&
                    !scopes_.contains(home));
  }
  std::vector<Marks::Run> at_home;
  std::vector<Marks::Run> of_emptied;
  std::vector<Marks::Run> of_reloaded;
  for (const format::Moves::Move& move : moves_.all()) {
    const std::string& home = moves_.homes()[move.home];
    if (stays[move.home]) {
      (homes[move.home] ? at_home : of_emptied).push_back(move.rows);
    } else if (own_homes_.contains(home) && (ClaimsRewrite(change_) || !terms_.Of(home))) {
      of_reloaded.push_back(move.rows);
    }
  }
  const Blocks blocks = SortBlocks(moves_, done_.before.summary.rows, leaving);
  Marks lasting = Marks::OfRuns(std::move(of_reloaded)).Without(blocks.beside_leaving);
  lasting = lasting.With(Marks::OfRuns(std::move(of_emptied)));
  // Files that replace only corrections say nothing of the order, unless they are a rewrite.
  LACUNA_ASSIGN(const auto keys, KeysOfLeavers(table_, done_.before, change_));
  if (ClaimsRewrite(change_) || keys.size() < change_.removals.size())
    lasting = Common(lasting, blocks.beside_staying);
  return Common(lasting.With(Marks::OfRuns(std::move(at_home))), leaving);
}

Status Carrier::PlaceByKeys() {
  const Marks leaving = LeavingRows();
  if (unplaced_.empty() || Common(MovedRows(moves_), leaving).empty()) return {};
  if (change_.deletes()) return PlaceAtCorrections(leaving, {});
  LACUNA_ASSIGN(const Marks lasting, RowsWithLastingPlaces(leaving));
  LACUNA_TRY(PlaceAtCorrections(leaving, lasting));
  LACUNA_TRY(PlaceReloadedAfterSort(leaving, lasting));
  return PlaceReplacements(leaving, lasting);
}

// A file that replaces a correction takes the places of its rows by the upsert's keys.
Status Carrier::PlaceReplacements(const Marks& leaving, const Marks& rows) {
  std::vector<const FileEntry*> files = unplaced_;
  std::erase_if(files, [&](const FileEntry* file) { return Staged(*file).intent.appends; });
  if (files.empty() || rows.empty()) return {};
  LACUNA_ASSIGN(const Newcomers coming, AsNewcomers(leaving, files));
  LACUNA_ASSIGN(Twins twins, FindTwins(table_, coming, rows, workspace_));
  for (const Twins::Pair& pair : twins.pairs)
    corrections_.push_back({pair.old_index, pair.new_index});
  if (twins.doubts.empty()) return {};
  LACUNA_ASSIGN(const Marks removed, RowsOnlyRemoved(ClaimsRewrite(change_)));
  // A file that came beside a deletion has no keys, and only a rewrite must have its rows.
  std::erase_if(twins.doubts, [&](const Doubt& doubt) {
    return doubt.cause.reason == Reason::kNoSuchColumn && !ClaimsRewrite(change_) &&
           std::ranges::none_of(change_.removals, &Removal::is_replaced);
  });
  std::ranges::copy_if(twins.doubts, std::back_inserter(doubts_),
                       [&](const Doubt& doubt) { return !doubt.rows.Without(removed).empty(); });
  return {};
}

Result<Newcomers> Carrier::AsNewcomers(const Marks& leaving,
                                       std::span<const FileEntry* const> files) {
  if (!listed_) {
    LACUNA_ASSIGN(listed_, ListedRows::Load(done_.before, table_));
  }
  return Newcomers{done_.before, draft_.root,           *listed_, leaving, files,
                   first_index_, ClaimsRewrite(change_)};
}

Status Carrier::SettleDoubts() const {
  const bool may_lose =
      change_.leaves_moved_rows || change_.deletes() || change_.operation == kSyncOperation;
  for (const auto& [rows, cause] : doubts_) {
    if (may_lose || cause.reason == Reason::kNotHere) {
      workspace_.note("some corrected rows lose their places, since " + cause.message);
      continue;
    }
    return Fail(Code::kConflict, Reason::kPlaceInDoubt,
                "nothing was committed: some corrected rows would lose their places in the "
                "table's order, since {}. Rewrite their upserts' files together with the files "
                "that they correct, from one export. If their ties may change: `{}` "
                "[place_in_doubt]",
                cause.message, change_.typed.With("--leave-moved-rows").Text());
  }
  return {};
}

Marks Carrier::LeavingRows() const {
  std::vector<Marks::Run> runs;
  for (const auto& [old, heirs] : successions_) {
    Marks lost = Marks::OfRuns({old});
    for (const format::Succession::Heir& heir : heirs)
      lost = lost.Without(heir.kept.Shifted(old.first));
    std::ranges::copy(lost.runs(), std::back_inserter(runs));
  }
  return Marks::OfRuns(std::move(runs));
}

// The rows that the new files need not have: those of a --remove beside files whose purpose is
// stated, and of a partition that is loaded again, out of which no export moves a row.
Result<Marks> Carrier::RowsOnlyRemoved(bool rewrites) {
  const bool are_stated = std::ranges::all_of(
      change_.files, [](const StagedFile& file) { return file.intent.is_stated(); });
  const auto counts = [&](const Removal& removal) {
    const bool is_reloaded = !rewrites && !change_.terms.contains(removal.name) &&
                             removal.name.find('=') != std::string::npos;
    return is_reloaded || (!removal.is_replaced && are_stated);
  };
  std::map<std::string, std::vector<Part>> parts;
  std::vector<Marks::Run> runs;
  for (const Removal& removal : change_.removals) {
    if (!counts(removal)) continue;
    LACUNA_ASSIGN(const auto found, format::FindFiles(done_.before, table_, {&removal.name, 1}));
    const format::NamedFile named = found.front().value_or(format::NamedFile());
    const LocatedFile& old = old_.at(named.entry.name);
    const Marks::Run rows{old.rows_before, old.entry.live_rows()};
    if (!named.absorbed) runs.push_back(rows);
    if (named.absorbed && !moves_.Taking(rows).empty())
      parts[old.entry.name].push_back({removal.name, named.id});
  }
  for (const auto& [name, own] : parts) {
    const LocatedFile& old = old_.at(name);
    LACUNA_ASSIGN(Marks rows, LiveRowsOf(table_, old.entry, own, workspace_.temp_dir));
    rows = rows.Shifted(old.rows_before);
    std::ranges::copy(rows.runs(), std::back_inserter(runs));
  }
  return Marks::OfRuns(std::move(runs));
}

// Beside --replace, nothing takes the place of what --remove names. And a file that stood away
// from where it was stored leaves its heirs to come to these rows.
Marks Carrier::RowsThatKeepTheirAnchors() const {
  const bool replaces = std::ranges::count(std::views::values(change_.terms), true) > 0;
  std::vector<bool> keeps;
  for (const std::string& home : moves_.homes()) {
    const std::optional<size_t> term = terms_.Of(home);
    keeps.push_back(own_homes_.contains(home) ||
                    (replaces && term && !terms_.all()[*term].replaces && !scopes_.contains(home)));
  }
  std::vector<Marks::Run> runs;
  for (const format::Moves::Move& move : moves_.all()) {
    if (keeps[move.home]) runs.push_back(move.rows);
  }
  return Marks::OfRuns(std::move(runs));
}

// For the moved rows that leave without their homes, or stay without them.
Status Carrier::SeeToParted() {
  const std::vector<const FileEntry*> coming = ListReplacing(done_);
  const Marks leaving = LeavingRows();
  if (coming.empty() || leaving.empty() || leaving.count() == done_.before.summary.rows) return {};
  std::set<std::string_view> names;
  for (const Removal& removal : change_.removals) names.insert(removal.name);
  const bool rewrites = ClaimsRewrite(change_);
  LACUNA_ASSIGN(const auto homes, format::FindFiles(done_.before, table_, moves_.homes()));
  std::vector<bool> leaves;
  for (const std::string& home : moves_.homes()) {
    const std::optional<format::NamedFile>& named = homes[leaves.size()];
    leaves.push_back(named ? names.contains(home) || names.contains(named->entry.name)
                           : terms_.Of(home).has_value());
  }
  std::vector<Marks::Run> homeless;
  std::vector<Marks::Run> others;
  for (const format::Moves::Move& move : moves_.all())
    (leaves[move.home] ? homeless : others).push_back(move.rows);
  const Marks hosted = Marks::OfRuns(std::move(homeless)).Without(leaving);
  LACUNA_ASSIGN(const Marks removed, RowsOnlyRemoved(rewrites));
  const Marks lent = Common(leaving, Marks::OfRuns(std::move(others))).Without(removed);
  if (hosted.empty() && lent.empty() && !rewrites) return {};

  // Only a file in the place of a home has its rows. Any other shares their keys by chance.
  std::set<std::string_view> last;
  for (const FileEntry& file : done_.edit.append) last.insert(file.name);
  std::erase_if(unplaced_, [&](const FileEntry* file) {
    return Staged(*file).intent.appends || last.contains(file->name);
  });
  LACUNA_ASSIGN(const Newcomers in_place, AsNewcomers(leaving, unplaced_));
  const Parting parting{done_.before, draft_.root, in_place.listed, leaving, hosted, lent};
  LACUNA_TRY(CheckCorrectionsStayOnce(table_, change_, parting, coming, workspace_));
  LACUNA_ASSIGN(
      NewAnchors found,
      FindNewAnchors(table_, in_place, hosted.Without(RowsThatKeepTheirAnchors()), workspace_));
  anchors_ = std::move(found.anchors);
  // A reload need not have the old rows at all.
  if (rewrites) std::ranges::move(found.doubts, std::back_inserter(doubts_));
  return {};
}

Status CarryMoves(Table& table, const Change& change, const Rearranged& done,
                  const Workspace& workspace, Draft& draft) {
  const bool only_appends = done.edit.replace.empty() && done.removed.thinned.empty();
  // A rehearsal makes no files, so its tree has other rows than the commit's will.
  const bool rehearses = change.remover != nullptr && !change.remover->is_writing();
  if (only_appends || rehearses) return {};
  if (!change.deletes() && ClaimsRewrite(change)) {
    LACUNA_TRY(CheckNoCorrectionReturns(table, change, done.before, draft.root, ListReplacing(done),
                                        workspace));
  }
  if (!done.before.moves && !change.upserts() && !LiveOf(draft.root)) return {};
  return Carrier(table, change, done, workspace, draft).Run();
}

}  // namespace lacuna::publish
