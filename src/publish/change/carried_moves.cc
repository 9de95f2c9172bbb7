#include "publish/change/carried_moves.h"

#include <algorithm>
#include <deque>
#include <map>
#include <optional>
#include <ranges>

#include "format/live.h"
#include "format/moves/move_pages.h"
#include "format/moves/succession.h"
#include "publish/change/facts.h"
#include "publish/change/kept_places.h"
#include "publish/change/moved_keys.h"
#include "publish/change/moved_rows.h"
#include "publish/change/row_parts.h"
#include "publish/change/woven_rewrites.h"
#include "publish/merge/deletion.h"

namespace lacuna::publish {
namespace {

using format::FileEntry;
using format::LocatedFile;
using format::Marks;

Marks AllOf(uint64_t rows) { return Marks::OfRuns({{0, rows}}); }

// A change may be the way on from a version that has lost files or pages.
Status UnlessLost(const Status& status) {
  return status.ok() || KeysCannotTell(status.error()) ? Status() : status;
}

class WithDraftedPages final : public format::PageSource {
 public:
  WithDraftedPages(Table& table, const Draft& draft) : table_(table) {
    for (const format::PagePtr& page : draft.pages) drafted_[page->id()] = page;
  }
  Result<std::vector<format::PagePtr>> Load(std::span<const Digest> ids) override {
    std::vector<Digest> stored(ids.begin(), ids.end());
    std::erase_if(stored, [&](const Digest& id) { return drafted_.contains(id); });
    LACUNA_ASSIGN(const auto loaded, format::LoadPages(stored, table_));
    std::vector<format::PagePtr> pages;
    for (auto next = loaded.begin(); const Digest& id : ids)
      pages.push_back(drafted_.contains(id) ? drafted_.at(id) : *next++);
    return pages;
  }

 private:
  Table& table_;
  std::map<Digest, format::PagePtr> drafted_;
};

Marks Common(const Marks& a, const Marks& b) { return a.Without(a.Without(b)); }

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

class Carrier {
 public:
  Carrier(Table& table, const Change& change, const Rearranged& done, const Workspace& workspace,
          Draft& draft)
      : table_(table), change_(change), done_(done), workspace_(workspace), draft_(draft) {}

  Status Run() {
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
      PlaceInDeletedSpan();
      LACUNA_TRY(PlaceReloaded());
      LACUNA_TRY(UnlessLost(PlaceReplacements()));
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

 private:
  // For each key of some new files, the first row in the table's order that it replaces.
  using Replaced = std::vector<std::optional<format::Correction>>;

  Status ListSuccessions() {
    for (const auto& [name, file] : done_.removed.thinned) heirs_[name] = {&file, 1};
    for (const auto& [inputs, outputs] : done_.edit.replace) heirs_[inputs.front()] = outputs;
    const auto names = std::views::keys(heirs_);
    LACUNA_ASSIGN(std::vector<LocatedFile> files,
                  LocateFiles(done_.before, table_, std::vector(names.begin(), names.end())));
    std::ranges::sort(files, {}, &LocatedFile::key);
    for (const LocatedFile& file : files) {
      LACUNA_TRY(AddSuccession(file, heirs_.at(file.entry.name)));
      old_[file.entry.name] = file;
    }
    return AddSuccession({.rows_before = done_.before.summary.rows}, done_.edit.append);
  }

  Status AddSuccession(const LocatedFile& old, std::span<const FileEntry> heirs) {
    next_index_ += old.rows_before - (successions_.empty() ? 0 : successions_.back().old.end());
    format::Succession& succession =
        successions_.emplace_back(Marks::Run{old.rows_before, old.entry.live_rows()});
    for (const FileEntry& heir : heirs) {
      if (done_.arrivals.links.contains(heir.name)) unplaced_.push_back(&heir);
      LACUNA_ASSIGN(Marks kept, RowsKept(old.entry, heir));
      succession.heirs.push_back({heir.live_rows(), std::move(kept)});
      first_index_[heir.name] = std::exchange(next_index_, next_index_ + heir.live_rows());
    }
    return heirs.size() > 1 && succession.old.count > 0 ? FindHomes(heirs, succession) : Status();
  }

  Result<Marks> RowsKept(const FileEntry& old, const FileEntry& heir) const {
    if (done_.arrivals.links.contains(heir.name)) return Marks();
    Marks lost = heir.id == old.id ? heir.marks : Marks();
    if (const auto own = done_.removed.chosen.find(old.name); own != done_.removed.chosen.end())
      lost = own->second.rows;
    lost = lost.AfterErasing(old.marks);
    if (const auto piece = done_.pieces.find(heir.name); piece != done_.pieces.end()) {
      const auto& [merged, without] = piece->second;
      LACUNA_ASSIGN(const Marks others, LiveRowsOf(table_, merged, without, workspace_.temp_dir));
      lost = lost.With(others.BeforeErasing(lost));
    }
    Marks kept = AllOf(old.live_rows()).Without(lost);
    LACUNA_CHECK(kept.count() <= heir.live_rows());
    return kept;
  }

  Status FindHomes(std::span<const FileEntry> heirs, format::Succession& succession) {
    const auto anchor = &format::Moves::Move::anchor;
    std::set<uint32_t> homes;
    for (auto move = std::ranges::lower_bound(moves_.all(), succession.old.first, {}, anchor);
         move != moves_.all().end() && move->anchor <= succession.old.end(); ++move)
      homes.insert(move->home);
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
  Status Note(const LocatedFile& old, const Chosen& chosen, Replaced& replaced) {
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
        if (!known || moves_.NumberOf(one.old_index) < moves_.NumberOf(known->old_index))
          known = one;
      }
    }
    return {};
  }

  // The file's rows have those keys.
  void Place(const std::string& file, std::span<const std::optional<format::Correction>> replaced) {
    for (uint64_t index = first_index_.at(file); const auto& old : replaced) {
      if (old) corrections_.push_back({old->old_index, index, old->old_file});
      ++index;
    }
  }

  Status PlaceUpserted() {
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

  const StagedFile& Staged(const FileEntry& arrival) const {
    return *done_.arrivals.links.at(arrival.name).file;
  }

  // `before` is the index of a moved row.
  void PlaceWhole(uint64_t before, const auto& is_meant) {
    std::erase_if(unplaced_, [&](const FileEntry* file) {
      if (!is_meant(*file)) return false;
      if (file->live_rows() > 0)
        corrections_.push_back(
            {before, first_index_.at(file->name), "", file->live_rows(), file->name});
      return true;
    });
  }

  // --before may name a file that has taken the place of another.
  void PlaceLateFiles() {
    for (const auto& [name, old] : old_) {
      const Marks::Run rows{old.rows_before, old.entry.live_rows()};
      const auto is_late = [&](const FileEntry& file) { return Staged(file).before == name; };
      const std::span<const uint32_t> taking = moves_.Taking(rows);
      if (rows.count == 0 || taking.empty()) continue;
      const format::Moves::Move& first = moves_.all()[std::ranges::min(taking)];
      if (moves_.homes()[first.home] == name ||
          std::ranges::all_of(moves_.StretchesAt(rows), &format::Moves::Stretch::move))
        PlaceWhole(first.rows.first, is_late);
    }
  }

  // If a deletion takes only rows of corrections, and their moved ones are neighbours.
  void PlaceInDeletedSpan() {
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
      if (deleted.size() == known) return;
    }
    const auto are_apart = [](const auto& a, const auto& b) {
      return a.first + a.second.count != b.first;
    };
    if (deleted.empty() || std::ranges::adjacent_find(deleted, are_apart) != deleted.end()) return;
    PlaceWhole(deleted.begin()->second.first,
               [&](const FileEntry& file) { return !Staged(file).intent.appends; });
  }

  // Whether each file that the term takes out has moved rows.
  Result<bool> HasOnlyCorrections(size_t term) {
    std::set<std::string> read;
    std::set<std::string> corrections;
    for (const Removal& removal : change_.removals) {
      if (terms_.Of(removal.name) != term || IsMergedName(removal.name)) continue;
      LACUNA_ASSIGN(const auto found, format::FindFiles(done_.before, table_, {&removal.name, 1}));
      const LocatedFile& old = old_.at(found.front().value_or(format::NamedFile()).entry.name);
      const Marks::Run rows{old.rows_before, old.entry.live_rows()};
      std::vector<Marks::Run> moved;
      if (read.insert(old.entry.name).second) {
        for (const uint32_t place : moves_.Taking(rows)) moved.push_back(moves_.all()[place].rows);
      }
      const Marks stored =
          Marks::OfRuns(std::move(moved)).Slice(rows).BeforeErasing(old.entry.marks);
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
  Status PlaceReloaded() {
    const bool is_alone = std::ranges::count(std::views::values(change_.terms), true) == 1;
    LACUNA_ASSIGN(const auto keys, KeysOfLeavers(table_, done_.before, change_));
    std::set<size_t> placed;  // by a file that stands where it is stored
    for (const Removal& removal : change_.removals) {
      if (scopes_.contains(removal.name) && !keys.contains(removal.name))
        placed.insert(scopes_.at(removal.name));
    }
    std::vector<bool> seen_homes(moves_.homes().size());
    std::set<size_t> seen_terms;
    for (const format::Moves::Move& move : moves_.all()) {
      if (seen_homes[move.home]) continue;
      seen_homes[move.home] = true;
      const std::string& home = moves_.homes()[move.home];
      std::optional<size_t> term = terms_.Of(home);
      if (!term && scopes_.contains(home) && !placed.contains(scopes_.at(home)))
        term = scopes_.at(home);
      if (!term || !terms_.all()[*term].replaces || !seen_terms.insert(*term).second) continue;
      LACUNA_ASSIGN(const bool has_no_place, HasOnlyCorrections(*term));
      PlaceWhole(move.rows.first, [&](const FileEntry& file) {
        const std::optional<size_t> own = terms_.Of(file.name);
        return has_no_place && !Staged(file).intent.appends &&
               (own ? own == term : is_alone && !Staged(file).from_folder);
      });
    }
    // A file that came back so leaves its place to its namesake, whatever else the scope has.
    for (const format::Moves::Move& move : moves_.all()) {
      const std::string& home = moves_.homes()[move.home];
      const auto old = old_.find(home);
      if (old == old_.end() || old->second.rows_before != move.rows.first) continue;
      PlaceWhole(move.rows.first, [&](const FileEntry& file) {
        return file.name == home && !Staged(file).intent.appends;
      });
    }
    return {};
  }

  // Of the moved rows that leave, those whose places outlast them: the rows around them stay.
  Result<Marks> RowsWithLastingPlaces(const Marks& leaving) {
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
    for (const format::Moves::Move& move : moves_.all()) {
      if (stays[move.home]) (homes[move.home] ? at_home : of_emptied).push_back(move.rows);
    }
    Marks lasting = Marks::OfRuns(std::move(of_emptied));
    // Files that replace only corrections say nothing of the order, unless they are a rewrite.
    LACUNA_ASSIGN(const auto keys, KeysOfLeavers(table_, done_.before, change_));
    if (!lasting.empty() && (ClaimsRewrite(change_) || keys.size() < change_.removals.size()))
      lasting = Common(lasting, MovedBesideStaying(moves_, done_.before.summary.rows, leaving));
    return Common(lasting.With(Marks::OfRuns(std::move(at_home))), leaving);
  }

  // A file that replaces a correction takes the places of its rows by the upsert's keys.
  Status PlaceReplacements() {
    std::vector<const FileEntry*> files = unplaced_;
    std::erase_if(files, [&](const FileEntry* file) { return Staged(*file).intent.appends; });
    if (files.empty()) return {};
    const Marks leaving = LeavingRows();
    LACUNA_ASSIGN(Marks rows, RowsWithLastingPlaces(leaving));
    if (change_.deletes() && !rows.empty()) {
      LACUNA_ASSIGN(const Marks of_emptied, RowsOfRemovals([](const Removal&) { return true; }));
      rows = Common(rows, of_emptied);
    }
    if (rows.empty()) return {};
    LACUNA_ASSIGN(const Newcomers coming, AsNewcomers(leaving, files));
    LACUNA_ASSIGN(Twins twins, FindTwins(table_, coming, rows, workspace_));
    for (const Twins::Pair& pair : twins.pairs)
      corrections_.push_back({pair.old_index, pair.new_index});
    if (twins.doubts.empty()) return {};
    LACUNA_ASSIGN(const Marks removed, RowsOnlyRemoved(ClaimsRewrite(change_)));
    std::ranges::copy_if(twins.doubts, std::back_inserter(doubts_),
                         [&](const Doubt& doubt) { return !doubt.rows.Without(removed).empty(); });
    return {};
  }

  Result<Newcomers> AsNewcomers(const Marks& leaving, std::span<const FileEntry* const> files) {
    if (!listed_) {
      LACUNA_ASSIGN(listed_, ListedRows::Load(done_.before, table_));
    }
    return Newcomers{done_.before, draft_.root, *listed_, leaving, files, first_index_};
  }

  Status SettleDoubts() const {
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

  Marks LeavingRows() const {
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
  Result<Marks> RowsOnlyRemoved(bool rewrites) {
    const bool are_stated = std::ranges::all_of(
        change_.files, [](const StagedFile& file) { return file.intent.is_stated(); });
    return RowsOfRemovals([&](const Removal& removal) {
      const bool is_reloaded = !rewrites && !change_.terms.contains(removal.name) &&
                               removal.name.find('=') != std::string::npos;
      return is_reloaded || (!removal.is_replaced && are_stated);
    });
  }

  // It may leave out parts of a merged file that has no moved row.
  Result<Marks> RowsOfRemovals(const std::function<bool(const Removal&)>& counts) {
    std::map<std::string, std::vector<Part>> parts;
    std::vector<Marks::Run> runs;
    for (const Removal& removal : change_.removals) {
      if (!counts(removal)) continue;
      LACUNA_ASSIGN(const auto found, format::FindFiles(done_.before, table_, {&removal.name, 1}));
      const format::NamedFile named = found.front().value_or(format::NamedFile());
      if (!old_.contains(named.entry.name)) continue;  // A part with no rows is only forgotten.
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

  // Beside --replace, nothing takes the place of what --remove names.
  Marks RowsOfRemovedHomes() const {
    if (std::ranges::count(std::views::values(change_.terms), true) == 0) return {};
    std::vector<bool> is_removed;
    for (const std::string& home : moves_.homes()) {
      const std::optional<size_t> term = terms_.Of(home);
      is_removed.push_back(term && !terms_.all()[*term].replaces && !scopes_.contains(home));
    }
    std::vector<Marks::Run> runs;
    for (const format::Moves::Move& move : moves_.all()) {
      if (is_removed[move.home]) runs.push_back(move.rows);
    }
    return Marks::OfRuns(std::move(runs));
  }

  // For the moved rows that leave without their homes, or stay without them.
  Status SeeToParted() {
    const std::vector<const FileEntry*> coming = ListReplacing(done_);
    const Marks leaving = LeavingRows();
    if (coming.empty() || leaving.empty() || leaving.count() == done_.before.summary.rows)
      return {};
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
        FindNewAnchors(table_, in_place, hosted.Without(RowsOfRemovedHomes()), workspace_));
    anchors_ = std::move(found.anchors);
    // A reload need not have the old rows at all.
    if (rewrites) std::ranges::move(found.doubts, std::back_inserter(doubts_));
    return {};
  }

  Table& table_;
  const Change& change_;
  const Rearranged& done_;
  const Workspace& workspace_;
  Draft& draft_;
  WithDraftedPages drafted_{table_, draft_};
  rules::PlaceComparer places_{draft_.root.columns, change_.columns.rename};
  const Terms terms_{change_.terms, places_};

  format::Moves moves_;
  std::map<std::string, size_t> scopes_;                     // as FindMovedScopes gives them
  std::map<std::string, std::span<const FileEntry>> heirs_;  // by the old file's name
  std::map<std::string, LocatedFile> old_;
  std::map<std::string, uint64_t> first_index_;  // of each heir
  uint64_t next_index_ = 0;
  std::vector<format::Succession> successions_;
  std::deque<RowParts> parts_;  // Corrections point into these, and into old_.
  std::vector<format::Correction> corrections_;
  std::vector<format::NewAnchor> anchors_;
  std::vector<Doubt> doubts_;
  std::optional<ListedRows> listed_;
  std::vector<const FileEntry*> unplaced_;  // the new files, in order, unless they are placed whole
};

}  // namespace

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
