#include "publish/change/moved_rows.h"

#include <algorithm>
#include <array>
#include <filesystem>
#include <ranges>

#include "base/text.h"
#include "format/columns/partition.h"
#include "publish/change/folder_removals.h"
#include "publish/change/lenders.h"
#include "publish/change/moved_keys.h"
#include "publish/columns/passed_names.h"
#include "publish/record/left_out.h"
#include "publish/record/stand_ins.h"

namespace lacuna::publish {
namespace {

using rules::Published;
using Upserts = rules::Contents::Upserts;
using Holders = std::map<std::string, std::string>;  // as FindHeirsOutside gives them

std::vector<format::PartitionValue> ValuesIn(const std::string& name) {
  const auto values = format::PartitionOf(name);
  return values.ok() ? *values : std::vector<format::PartitionValue>();
}

bool HasPlainFolder(const std::string& name) {
  return std::ssize(ValuesIn(name)) < std::ranges::count(name, '/');
}

// A window that has a growing file always leaves the moved rows of the day that it removes. That
// must not double those of the file that it replaces.
bool RemovesAndReplaces(const Change& change) {
  const auto replaces = std::views::values(change.terms);
  return std::ranges::count(replaces, true) > 0 && std::ranges::count(replaces, false) > 0;
}

// Of the files whose rows upserts have replaced, those in the scope. They may have no row left.
Result<std::set<Published>> CorrectedInScope(const Change& change,
                                             const rules::Contents::Upserts& upserts,
                                             const Terms& terms, rules::Contents& contents) {
  std::set<Published> all;
  for (const auto& [file, corrected] : upserts) all.insert(corrected.begin(), corrected.end());
  std::set<Published> in_scope;
  for (const Published& file : all) {
    const std::optional<size_t> term = terms.Of(file.name);
    if (term && !terms.all()[*term].replaces && change.leaves_moved_rows) continue;
    LACUNA_ASSIGN(const bool is_meant, term ? true : contents.LosesRows(file));
    if (is_meant) in_scope.insert(file);
  }
  return in_scope;
}

// Keys say where an upsert's rows belong, so those that replaced none go by their values. Only a
// plain folder, as in nyse/day=1/, can say that such rows are another's.
bool HasNewRowsOf(const std::string& folder, const format::Root& draft,
                  rules::PlaceComparer& places, const rules::Contents::Upserts::value_type& upsert,
                  const format::FileEntry& holder) {
  const std::vector<format::PartitionValue> values = ValuesIn(folder);
  if (!folder.ends_with('/') || values.empty()) return false;
  const bool is_anothers =
      HasPlainFolder(folder) && (HasPlainFolder(upsert.first.name) || !upsert.second.empty());
  return !is_anothers && MayHaveValues(draft, places, holder, values);
}

// Of those files, the ones whose holders have rows and pass the test.
Result<Holders> HoldersOf(const std::set<Published>& files, const format::Tree& tree,
                          format::PageSource& pages, const auto& counts) {
  std::vector<std::string> names(files.size());
  std::ranges::transform(files, names.begin(), &Published::name);
  LACUNA_ASSIGN(const auto found, format::FindFiles(tree, pages, names));
  Holders holders;
  for (size_t i = 0; i < names.size(); ++i) {
    const std::optional<format::NamedFile>& named = found[i];
    if (named && named->entry.live_rows() > 0 && counts(named->entry))
      holders[names[i]] = named->entry.name;
  }
  return holders;
}

// The outputs of a rewrite of several folders may each have the rows of only some.
Result<Holders> HoldersWithValuesOf(const std::string& name, const std::set<Published>& files,
                                    const format::Root& root, format::PageSource& pages) {
  rules::PlaceComparer places(root.columns);
  std::vector<format::PartitionValue> values = ValuesIn(name);
  // Bounds can't rule these out.
  std::erase_if(values, [&](const format::PartitionValue& value) {
    return !value.text || ColumnTaking(root.columns, value.column) == nullptr;
  });
  return HoldersOf(files, root.tree, pages, [&](const format::FileEntry& holder) {
    return MayHaveValues(root, places, holder, values);
  });
}

// Whether one of the files that an upsert corrected has not been loaded again since.
Result<bool> CorrectsLatestLoad(const Upserts::value_type& upsert, rules::Contents& contents) {
  LACUNA_ASSIGN(const uint64_t came_at, contents.CameAt(upsert.first));
  for (const Published& old : upsert.second) {
    LACUNA_ASSIGN(const std::optional<Published> last, contents.FormerFile(old.name));
    LACUNA_ASSIGN(const uint64_t loaded_at, contents.CameAt(old));
    if (last == old && loaded_at < came_at) return true;
  }
  return false;
}

Result<Holders> FindCorrectionsOutside(Table& table, const format::Root& draft,
                                       const Change& change, rules::Contents& contents,
                                       const Upserts& upserts) {
  rules::PlaceComparer places(draft.columns, change.columns.rename);
  LACUNA_ASSIGN(const auto corrected,
                CorrectedInScope(change, upserts, Terms(change.terms, places), contents));
  const std::set<Published> corrections = rules::Contents::CorrectionsOf(corrected, upserts);
  std::set<Published> apart;
  std::set<Published> left;  // while the scope still waits for their rows
  Holders outside;
  for (const auto& upsert : upserts) {
    const Published& file = upsert.first;
    LACUNA_ASSIGN(const auto found, format::FindFiles(draft.tree, table, {&file.name, 1}));
    const format::NamedFile named = found.front().value_or(format::NamedFile());
    if (corrections.contains(file)) {
      // One that was rewritten together with the rows that it corrected lies among them again.
      LACUNA_ASSIGN(const bool goes_along, contents.LosesRows(file));
      LACUNA_ASSIGN(const bool is_open, named.id != file.id && !goes_along
                                            ? CorrectsLatestLoad(upsert, contents)
                                            : false);
      if (!goes_along) (is_open ? left : apart).insert(file);
      continue;
    }
    const auto has_rows_of = [&](const std::string& term) {
      return (change.terms.at(term) || !change.leaves_moved_rows) &&
             HasNewRowsOf(term, draft, places, upsert, named.entry);
    };
    if (named.id != file.id || named.entry.live_rows() == 0 ||
        std::ranges::none_of(std::views::keys(change.terms), has_rows_of))
      continue;
    LACUNA_ASSIGN(const rules::Heirs heirs, contents.HeirsOf(file));
    if (!heirs.files.empty()) outside[file.name] = named.entry.name;
  }
  LACUNA_ASSIGN(Followed files, FollowStandIns(apart, draft.tree, table, contents, upserts));
  LACUNA_ASSIGN(Followed more, FollowRepublished(left, draft.tree, table, contents, upserts));
  files.staying.merge(more.staying);
  LACUNA_ASSIGN(Holders holders,
                HoldersOf(files.staying, draft.tree, table, [](const auto&) { return true; }));
  outside.merge(holders);
  return outside;
}

// The files outside a folder that have had rows of files in it since a rewrite or an export.
struct Outputs {
  std::set<Published> staying;
  std::set<Published> gone;
};

// A rewritten file that is `given` again is left out while an output stays, so its rows are wanted
// where they are.
Result<Outputs> OutputsOutside(rules::Contents& contents, const std::string& folder,
                               const std::set<Published>& given) {
  const auto is_inside = [&](const Published& file) { return file.name.starts_with(folder); };
  LACUNA_ASSIGN(const std::vector<Published> files, contents.FilesBelow(folder));
  std::map<std::string, std::set<Published>> outputs;  // by the folder of their inputs
  const auto has_own_input = [&](const Published& heir) -> Result<bool> {
    const size_t shared = std::ranges::mismatch(heir.name, folder).in1 - heir.name.begin();
    const size_t end = heir.name.find('/', shared);
    const auto [known, is_first] = outputs.try_emplace(heir.name.substr(0, end + 1));
    LACUNA_ASSIGN(const auto inputs,
                  is_first ? contents.FilesBelow(known->first) : std::vector<Published>());
    for (const Published& input : inputs) {
      LACUNA_ASSIGN(const rules::Heirs next, contents.HeirsOf(input));
      for (const std::vector<Published>* some : {&next.files, &next.gone})
        std::ranges::remove_copy(*some, std::inserter(known->second, known->second.end()), input);
    }
    return known->second.contains(heir);
  };
  Outputs outside;
  for (const Published& file : files) {
    LACUNA_ASSIGN(const rules::Heirs heirs, contents.HeirsOf(file));
    if (given.contains(file) && !heirs.files.empty()) continue;
    // A rewrite of several folders that gave each an output is taken to have kept them apart.
    const bool was_kept =
        std::ranges::any_of(heirs.files, is_inside) || std::ranges::any_of(heirs.gone, is_inside);
    for (const bool stays : {true, false}) {
      for (const Published& heir : stays ? heirs.files : heirs.gone) {
        const bool is_above = folder.starts_with(heir.name.substr(0, heir.name.rfind('/') + 1));
        if (is_inside(heir)) continue;
        LACUNA_ASSIGN(const bool is_anothers, !is_above && was_kept ? has_own_input(heir) : false);
        if (!is_anothers) (stays ? outside.staying : outside.gone).insert(heir);
      }
    }
  }
  return outside;
}

// While a rewritten file has an output that stays, the judge sees to its name.
Result<Outputs> OutputsOf(rules::Contents& contents, const std::string& term,
                          const std::set<Published>& given) {
  if (term.ends_with('/')) return OutputsOutside(contents, term, given);
  LACUNA_ASSIGN(const std::optional<Published> file, contents.FormerFile(term));
  LACUNA_ASSIGN(rules::Heirs heirs, file ? contents.HeirsOf(*file) : rules::Heirs());
  std::erase(heirs.gone, file);
  return heirs.files.empty() ? Outputs{.gone = {heirs.gone.begin(), heirs.gone.end()}} : Outputs();
}

// The user says that the file may have been closed under another name.
bool MayHaveClosed(const Change& change, const std::string& term) {
  return !term.ends_with('/') && change.rulings.copies == kTakeThem;
}

// The files that came when those of the term left.
Result<std::set<Published>> FirstStandIns(Table& table, const format::Root& draft,
                                          const Change& change, const std::string& term,
                                          rules::Contents& contents) {
  LACUNA_ASSIGN(const auto replacements, ReplacementsOutside(term, contents));
  std::set<Published> files;
  if (replacements.empty()) return files;
  std::map<std::string_view, const StagedFile*> given;
  for (const StagedFile& file : change.files) given[file.entry.name] = &file;
  const auto next = given.lower_bound(term);
  const bool is_filled = term.ends_with('/') && change.terms.at(term) && next != given.end() &&
                         next->first.starts_with(term);
  for (const auto& [old, is_correction, names] : replacements) {
    LACUNA_ASSIGN(const StandIns stand_ins, StandIns::Of(old, draft.tree, table));
    if (stand_ins.are_released) continue;
    const auto again = given.find(old.name);
    const bool comes_back = again != given.end() && again->second->published_id() == old.id &&
                            again->second->entry.live_rows() > 0;
    // A growing file starts again beside the one that it was closed as.
    const auto was_closed_as = [&](const Published& file) {
      if (MayHaveClosed(change, term))
        return !is_correction || (given.contains(file.name) && !comes_back);
      if (is_correction || comes_back) return false;
      if (file.id == old.id) return given.contains(file.name) || term == old.name;
      return given.contains(file.name) && (again != given.end() || !is_filled);
    };
    std::ranges::remove_copy_if(stand_ins.files, std::inserter(files, files.end()), was_closed_as);
  }
  return files;
}

// `outputs` had rows of the term, and have left or are leaving.
Result<Holders> FindStandIns(Table& table, const format::Root& draft, const Change& change,
                             const std::string& term, const std::set<Published>& outputs,
                             rules::Contents& contents, const Upserts& upserts) {
  rules::PlaceComparer places(draft.columns);
  const rules::Place own = rules::Place::Of(ValuesIn(term));
  LACUNA_ASSIGN(const auto first, FirstStandIns(table, draft, change, term, contents));
  LACUNA_ASSIGN(Followed files, FollowRepublished(first, draft.tree, table, contents, upserts));
  const auto may_be_its = [&](const format::FileEntry& holder) {
    return !places.Contradicts(own, rules::Place::Of(holder.partition));
  };
  LACUNA_ASSIGN(Holders holders, HoldersOf(files.staying, draft.tree, table, may_be_its));
  LACUNA_ASSIGN(files, FollowStandIns(outputs, draft.tree, table, contents, upserts));
  LACUNA_ASSIGN(Holders of_outputs, HoldersWithValuesOf(term, files.staying, draft, table));
  holders.merge(of_outputs);
  return holders;
}

TypedCommand Leaving(const Change& change) {
  return change.typed.With(change.leaves_moved_rows ? "--allow-duplicates" : "--leave-moved-rows");
}

Error RowsHaveMoved(const Change& change, std::string_view how,
                    const std::map<std::string, std::string>& files, std::string_view more) {
  constexpr size_t kNamesShownMax = 100;
  TypedCommand taking = change.typed;
  bool needs_split = false;
  for (const auto& [name, holder] : files | std::views::take(kNamesShownMax)) {
    taking = taking.With("--remove", name);
    needs_split = needs_split || (name != holder && !change.split);
  }
  if (needs_split) taking = taking.With("--split-compacted");
  std::array ways = {
      std::format("To take out {} as well, with every row, even those of other days or files: `{}`",
                  Count(files.size(), "such file"), taking.Text()),
      std::format("To leave them{}: `{}`", more, Leaving(change).Text())};
  // The way that neither doubles nor loses a row comes first, if there is one.
  if (std::ranges::none_of(std::views::values(change.terms), std::identity()))
    std::swap(ways[0], ways[1]);
  return Fail(Code::kConflict, Reason::kRowsInDoubt,
              "some of its rows were {} files such as '{}', which would stay. {}. {}", how,
              files.begin()->first, ways[0], ways[1]);
}

// A file that was renamed in its folder was left out, so the table has its rows under the old name.
// While a file has that name in the folder too, this was only its equal.
Status CheckNoneWasRenamed(Table& table, const format::Root& draft, const Change& change,
                           rules::Contents& contents, Problems& problems) {
  rules::PlaceComparer places(draft.columns, change.columns.rename);
  const Terms terms(change.terms, places);
  LeftOut left_out(table);
  std::set<Digest> given;
  for (const StagedFile& file : change.files) given.insert(file.published_id());
  std::set<std::string_view> leaving;
  for (const Removal& removal : change.removals) leaving.insert(removal.name);
  for (const StagedFile& file : change.files) {
    const std::string& name = file.entry.name;
    const std::optional<size_t> term = terms.Of(name);
    if (!term || !terms.all()[*term].replaces || leaving.contains(name)) continue;
    Path base = file.source;
    for ([[maybe_unused]] const Path& part : Path(name)) base = base.parent_path();
    LACUNA_ASSIGN(const std::vector<Published> twins, left_out.TwinsOf(name, contents));
    for (const Published& twin : twins) {
      std::error_code ignored;
      LACUNA_ASSIGN(const rules::Heirs heirs, contents.HeirsOf(twin));
      if (heirs.files.empty() || given.contains(twin.id) ||
          std::filesystem::exists(base / twin.name, ignored))
        continue;
      problems.Check(
          file.source.native(),
          Fail(Code::kConflict, Reason::kRowsInDoubt,
               "an earlier file of this name was left out, since the table has its rows as '{}'. "
               "To replace those: `{}`. To keep them too: `{}`",
               twin.name,
               change.typed.With("--replace", twin.name).With("--split-compacted").Text(),
               Leaving(change).Text()));
      break;
    }
  }
  return {};
}

// `named` are the files that other problems speak of.
Status CheckNoLentRowsStay(Table& table, const format::Root& draft, const Change& change,
                           rules::Contents& contents, const Workspace& workspace,
                           const Holders& named, Problems& problems) {
  rules::PlaceComparer places(draft.columns, change.columns.rename);
  const Terms terms(change.terms, places);
  LACUNA_ASSIGN(const auto lent, FindLentRows(table, draft, change, terms, contents, workspace));
  std::set<size_t> refused;
  for (const auto& [name, files] : lent) {
    const size_t term = terms.Of(name).value_or(0);
    if (refused.contains(term) || (!terms.all()[term].replaces && change.leaves_moved_rows))
      continue;
    LACUNA_ASSIGN(Holders holders, HoldersWithValuesOf(name, files, draft, table));
    std::erase_if(holders, [&](const auto& holder) { return named.contains(holder.first); });
    if (holders.empty()) continue;
    refused.insert(term);
    problems.Check(name,
                   Fail(Code::kConflict, Reason::kRowsInDoubt,
                        "an export or a rewrite may have put its rows into the files that they "
                        "corrected, such as '{}', which would stay. Change them with --upsert-by, "
                        "or take them out with --delete-keys. To leave them: `{}`",
                        holders.begin()->second, Leaving(change).Text()));
  }
  return {};
}

// A rewrite may give its folders to --remove, which passes over the files of upserts.
Status CheckRewrittenFoldersAreWhole(Table& table, const format::Root& draft,
                                     const Change& change) {
  const auto removes_folder = [](const auto& term) {
    return !term.second && term.first.ends_with('/');
  };
  if (std::ranges::none_of(change.terms, removes_folder)) return {};
  const auto keys = std::views::keys(change.terms);
  const std::vector<std::string> terms(keys.begin(), keys.end());
  rules::PlaceComparer places(draft.columns, change.columns.rename);
  return ExpandRemovals(draft.tree, table, draft, places, terms, terms).status();
}

}  // namespace

Result<std::map<std::string, std::string>> FindHeirsOutside(const format::Root& root,
                                                            format::PageSource& pages,
                                                            rules::Contents& contents,
                                                            const std::string& folder) {
  LACUNA_ASSIGN(const Outputs outputs, OutputsOutside(contents, folder, {}));
  return HoldersWithValuesOf(folder, outputs.staying, root, pages);
}

bool EndsRows(const Change& change) {
  const auto is_rewritten = std::bind_front(IsRewritten, std::cref(change));
  return !change.terms.empty() &&
         (change.removals.empty() || !std::ranges::all_of(change.removals, is_rewritten));
}

Result<std::vector<rules::Replacement>> ReplacementsOutside(const std::string& term,
                                                            rules::Contents& contents) {
  if (!term.ends_with('/')) {
    LACUNA_ASSIGN(const auto replacement, contents.ReplacementOf(term));
    return replacement ? std::vector{*replacement} : std::vector<rules::Replacement>();
  }
  LACUNA_ASSIGN(auto replacements, contents.ReplacementsBelow(term));
  std::erase_if(replacements, [&](const rules::Replacement& each) {
    const auto is_inside = [&](const std::string& name) { return name.starts_with(term); };
    return std::ranges::all_of(each.successors, is_inside);
  });
  return replacements;
}

Result<std::set<std::optional<size_t>>> TermsWithFiles(Table& table, const format::Tree& tree,
                                                       const Change& change, const Terms& terms) {
  LACUNA_ASSIGN(const auto corrections, tree.moves ? KeysOfLeavers(table, tree, change)
                                                   : std::map<std::string, std::string>());
  std::set<std::optional<size_t>> with_files;
  for (const Removal& removal : change.removals) {
    if (!corrections.contains(removal.name) || change.terms.contains(removal.name))
      with_files.insert(terms.Of(removal.name));
  }
  return with_files;
}

Result<std::map<std::string, size_t>> FindMovedScopes(Table& table, const format::Root& head,
                                                      const Change& change, const Terms& terms) {
  std::map<std::string, size_t> scopes;
  if (change.deletes()) return scopes;
  if (change.removals.empty()) return scopes;
  if (!head.tree.moves && std::ranges::all_of(change.removals, &Removal::is_replaced))
    return scopes;
  LACUNA_ASSIGN(const auto with_files, TermsWithFiles(table, head.tree, change, terms));
  for (const auto& [term, replaces] : change.terms) {
    const std::optional<size_t> place = terms.Of(term);
    if (!replaces || !place || with_files.contains(place)) continue;
    LACUNA_ASSIGN(rules::Contents contents, rules::Contents::Open(head, table));
    LACUNA_ASSIGN(std::set<Published> first, FirstStandIns(table, head, change, term, contents));
    LACUNA_ASSIGN(Outputs outputs, OutputsOf(contents, term, {}));
    first.merge(outputs.staying);
    first.merge(outputs.gone);
    if (first.empty()) continue;
    LACUNA_ASSIGN(const Upserts upserts, contents.ListUpserts());
    LACUNA_ASSIGN(const Followed files, FollowStandIns(first, head.tree, table, contents, upserts));
    for (const Published& file : files.all) scopes.emplace(file.name, *place);
  }
  return scopes;
}

Status CheckNoMovedRowsStay(Table& table, const format::Root& draft, const Change& change,
                            const Workspace& workspace, Problems& problems) {
  const auto doubles = [](const StagedFile& file) { return file.intent.doubles; };
  const bool leaves_all = change.leaves_moved_rows && (!RemovesAndReplaces(change) ||
                                                       std::ranges::all_of(change.files, doubles));
  if (leaves_all || change.terms.empty()) return {};
  std::set<std::string> leaving;
  for (const Removal& removal : change.removals) leaving.insert(removal.name);
  LACUNA_ASSIGN(auto contents,
                rules::Contents::Open(draft, table, std::move(leaving), change.columns.rename));
  Holders named;
  if (!EndsRows(change)) {
    LACUNA_TRY(CheckRewrittenFoldersAreWhole(table, draft, change));
    return CheckNoLentRowsStay(table, draft, change, contents, workspace, named, problems);
  }
  // The way on from one problem waives them all, so none may hide another.
  const auto refuse = [&](std::string_view subject, std::string_view how, const Holders& files,
                          std::string_view more) {
    if (!files.empty()) problems.Check(subject, RowsHaveMoved(change, how, files, more));
    named.insert(files.begin(), files.end());
  };
  LACUNA_ASSIGN(const Upserts upserts, contents.ListUpserts());
  std::set<Published> given;
  for (const StagedFile& file : change.files) given.insert({file.entry.name, file.published_id()});
  const std::set<Published> none;
  for (const auto& [term, replaces] : change.terms) {
    if (!replaces && change.leaves_moved_rows) continue;
    const std::string subject = Removal{.name = term, .is_replaced = replaces}.AsTyped();
    LACUNA_ASSIGN(const Outputs outputs, OutputsOf(contents, term, replaces ? given : none));
    LACUNA_ASSIGN(
        const Holders successors,
        FindStandIns(table, draft, change, term, MayHaveClosed(change, term) ? none : outputs.gone,
                     contents, upserts));
    refuse(subject, "replaced by", successors, "");
    LACUNA_ASSIGN(const Holders heirs, HoldersWithValuesOf(term, outputs.staying, draft, table));
    refuse(subject, "rewritten or exported into", heirs,
           ", as after --delete-where has taken those rows");
  }
  LACUNA_TRY(CheckNoneWasRenamed(table, draft, change, contents, problems));
  LACUNA_ASSIGN(Holders corrections,
                FindCorrectionsOutside(table, draft, change, contents, upserts));
  std::erase_if(corrections, [&](const auto& holder) { return named.contains(holder.first); });
  refuse("the scope", "corrected by", corrections,
         change.files.empty() ? "" : ", and apply them again if the old rows come back");
  return CheckNoLentRowsStay(table, draft, change, contents, workspace, named, problems);
}

Status ReleaseCorrections(const Change& change, const Terms& terms, rules::Contents& contents) {
  if (!EndsRows(change)) return {};
  for (const auto& [term, replaces] : change.terms) {
    LACUNA_ASSIGN(const auto replacements, ReplacementsOutside(term, contents));
    for (const rules::Replacement& each : replacements)
      LACUNA_TRY(contents.ReleaseName(each.old.name));
  }
  LACUNA_ASSIGN(rules::Contents::Upserts upserts, contents.ListUpserts());
  LACUNA_ASSIGN(const std::set<Published> in_scope,
                CorrectedInScope(change, upserts, terms, contents));
  for (auto& [file, corrected] : upserts) {
    if (std::erase_if(corrected, [&](const Published& old) { return in_scope.contains(old); }) > 0)
      contents.SetUpsert(file, corrected);
  }
  return {};
}

}  // namespace lacuna::publish
