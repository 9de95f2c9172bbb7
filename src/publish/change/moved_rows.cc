#include "publish/change/moved_rows.h"

#include <algorithm>
#include <array>
#include <filesystem>
#include <ranges>

#include "base/text.h"
#include "format/columns/partition.h"
#include "publish/change/folder_removals.h"
#include "publish/columns/passed_names.h"
#include "publish/record/left_out.h"

namespace lacuna::publish {
namespace {

using rules::Published;

std::vector<format::PartitionValue> ValuesIn(const std::string& name) {
  const auto values = format::PartitionOf(name);
  return values.ok() ? *values : std::vector<format::PartitionValue>();
}

bool HasPlainFolder(const std::string& name) {
  return std::ssize(ValuesIn(name)) < std::ranges::count(name, '/');
}

// A rewrite puts back the rows that it read, and so leaves their corrections as they are.
bool EndsRows(const Change& change) {
  const auto is_rewritten = std::bind_front(IsRewritten, std::cref(change));
  return !change.terms.empty() &&
         (change.removals.empty() || !std::ranges::all_of(change.removals, is_rewritten));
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

// As FindHeirsOutside gives them.
Result<std::map<std::string, std::string>> FindCorrectionsOutside(Table& table,
                                                                  const format::Root& draft,
                                                                  const Change& change,
                                                                  rules::Contents& contents) {
  LACUNA_ASSIGN(const rules::Contents::Upserts upserts, contents.ListUpserts());
  rules::PlaceComparer places(draft.columns, change.columns.rename);
  LACUNA_ASSIGN(const auto corrected,
                CorrectedInScope(change, upserts, Terms(change.terms, places), contents));
  const std::set<Published> corrections = rules::Contents::CorrectionsOf(corrected, upserts);
  std::map<std::string, std::string> outside;
  for (const auto& upsert : upserts) {
    LACUNA_ASSIGN(const rules::Heirs heirs, contents.HeirsOf(upsert.first));
    const bool corrects = corrections.contains(upsert.first);
    // One that was rewritten together with the rows that it corrected lies among them again.
    LACUNA_ASSIGN(const bool goes_along, corrects ? contents.LosesRows(upsert.first) : false);
    for (const Published& heir : heirs.files) {
      if (goes_along || (!corrects && heir != upsert.first)) break;
      LACUNA_ASSIGN(const auto found, format::FindFiles(draft.tree, table, {&heir.name, 1}));
      const format::FileEntry holder = found.front().value_or(format::NamedFile()).entry;
      const auto has_rows_of = [&](const std::string& term) {
        return (change.terms.at(term) || !change.leaves_moved_rows) &&
               HasNewRowsOf(term, draft, places, upsert, holder);
      };
      if (holder.live_rows() > 0 &&
          (corrects || std::ranges::any_of(std::views::keys(change.terms), has_rows_of)))
        outside[heir.name] = holder.name;
    }
  }
  return outside;
}

// The names that the term stands for, of files whose places others may have taken.
Result<std::vector<std::string>> ReplacedNames(const std::string& term, rules::Contents& contents) {
  if (!term.ends_with('/')) return std::vector{term};
  LACUNA_ASSIGN(const auto replacements, contents.ReplacementsBelow(term));
  std::vector<std::string> names;
  for (const rules::Replacement& each : replacements) {
    const auto is_inside = [&](const std::string& name) { return name.starts_with(term); };
    if (!std::ranges::all_of(each.successors, is_inside)) names.push_back(each.old.name);
  }
  return names;
}

// As FindHeirsOutside gives them.
Result<std::map<std::string, std::string>> FindReplacementsOutside(Table& table,
                                                                   const format::Root& draft,
                                                                   const std::string& term,
                                                                   rules::Contents& contents) {
  LACUNA_ASSIGN(const std::vector<std::string> names, ReplacedNames(term, contents));
  rules::PlaceComparer places(draft.columns);
  const rules::Place own = rules::Place::Of(ValuesIn(term));
  std::map<std::string, std::string> outside;
  for (const std::string& name : names) {
    LACUNA_ASSIGN(const std::vector<Published> heirs, contents.HeirsOfCorrected(name));
    for (const Published& heir : heirs) {
      LACUNA_ASSIGN(const auto found, format::FindFiles(draft.tree, table, {&heir.name, 1}));
      const format::FileEntry holder = found.front().value_or(format::NamedFile()).entry;
      if (holder.live_rows() > 0 && !places.Contradicts(own, rules::Place::Of(holder.partition)))
        outside[heir.name] = holder.name;
    }
  }
  return outside;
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

}  // namespace

Result<std::map<std::string, std::string>> FindHeirsOutside(const format::Root& root,
                                                            format::PageSource& pages,
                                                            rules::Contents& contents,
                                                            const std::string& folder,
                                                            const std::set<Published>& ignored) {
  rules::PlaceComparer places(root.columns);
  std::vector<format::PartitionValue> values = ValuesIn(folder);
  // Bounds can't rule these out.
  std::erase_if(values, [&](const format::PartitionValue& value) {
    return !value.text || ColumnTaking(root.columns, value.column) == nullptr;
  });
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
      LACUNA_ASSIGN(rules::Heirs next, contents.HeirsOf(input));
      std::erase(next.files, input);
      known->second.insert(next.files.begin(), next.files.end());
    }
    return known->second.contains(heir);
  };
  std::set<std::string> outside;
  for (const Published& file : files) {
    if (ignored.contains(file)) continue;
    LACUNA_ASSIGN(const rules::Heirs heirs, contents.HeirsOf(file));
    // A rewrite of several folders that gave each an output is taken to have kept them apart.
    const bool was_kept =
        std::ranges::any_of(heirs.files, is_inside) || std::ranges::any_of(heirs.gone, is_inside);
    for (const Published& heir : heirs.files) {
      const bool is_above = folder.starts_with(heir.name.substr(0, heir.name.rfind('/') + 1));
      if (is_inside(heir)) continue;
      LACUNA_ASSIGN(const bool is_anothers, !is_above && was_kept ? has_own_input(heir) : false);
      if (!is_anothers) outside.insert(heir.name);
    }
  }
  const std::vector<std::string> names(outside.begin(), outside.end());
  LACUNA_ASSIGN(const auto found, format::FindFiles(root.tree, pages, names));
  std::map<std::string, std::string> heirs;
  for (size_t i = 0; i < names.size(); ++i) {
    const std::optional<format::NamedFile>& heir = found[i];
    if (heir && MayHaveValues(root, places, heir->entry, values))
      heirs[names[i]] = heir->entry.name;
  }
  return heirs;
}

Status CheckNoMovedRowsStay(Table& table, const format::Root& draft, const Change& change,
                            Problems& problems) {
  const auto doubles = [](const StagedFile& file) { return file.intent.doubles; };
  const bool leaves_all = change.leaves_moved_rows && (!RemovesAndReplaces(change) ||
                                                       std::ranges::all_of(change.files, doubles));
  if (leaves_all || !EndsRows(change)) return {};
  std::set<std::string> leaving;
  for (const Removal& removal : change.removals) leaving.insert(removal.name);
  LACUNA_ASSIGN(auto contents,
                rules::Contents::Open(draft, table, std::move(leaving), change.columns.rename));
  // A rewritten file that is given again is left out, so its rows are wanted where they are.
  std::set<Published> given;
  for (const StagedFile& file : change.files) given.insert({file.entry.name, file.published_id()});
  const std::set<Published> none;
  for (const auto& [term, replaces] : change.terms) {
    if (!replaces && change.leaves_moved_rows) continue;
    const std::string subject = Removal{.name = term, .is_replaced = replaces}.AsTyped();
    LACUNA_ASSIGN(const auto successors, FindReplacementsOutside(table, draft, term, contents));
    if (!successors.empty() && (term.ends_with('/') || change.rulings.copies != kTakeThem))
      problems.Check(subject, RowsHaveMoved(change, "replaced by", successors, ""));
    if (!term.ends_with('/')) continue;
    LACUNA_ASSIGN(const auto heirs,
                  FindHeirsOutside(draft, table, contents, term, replaces ? given : none));
    if (heirs.empty()) continue;
    problems.Check(subject, RowsHaveMoved(change, "rewritten or exported into", heirs,
                                          ", as after --delete-where has taken those rows"));
  }
  LACUNA_TRY(CheckNoneWasRenamed(table, draft, change, contents, problems));
  LACUNA_ASSIGN(const auto corrections, FindCorrectionsOutside(table, draft, change, contents));
  if (corrections.empty() || !problems.empty()) return {};
  problems.Check(
      "the scope",
      RowsHaveMoved(
          change, "corrected by upserts of", corrections,
          change.files.empty() ? "" : ", and upsert them again if the old rows come back"));
  return {};
}

Status ReleaseCorrections(const Change& change, const Terms& terms, rules::Contents& contents) {
  if (!EndsRows(change)) return {};
  for (const auto& [term, replaces] : change.terms) {
    LACUNA_ASSIGN(const std::vector<std::string> names, ReplacedNames(term, contents));
    for (const std::string& name : names) LACUNA_TRY(contents.ReleaseName(name));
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

Status PassOnCorrections(const Change& change, std::span<const Removal> removals,
                         const Terms& terms, const Arrivals& arrivals, rules::Contents& contents) {
  if (change.upserts() || removals.empty() || arrivals.files.empty()) return {};
  LACUNA_ASSIGN(const rules::Contents::Upserts upserts, contents.ListUpserts());
  std::set<std::optional<size_t>> filled;
  for (const auto& [name, link] : arrivals.links) filled.insert(link.term);
  for (const auto& [correction, corrected] : upserts) {
    LACUNA_ASSIGN(const bool leaves, contents.LosesRows(correction));
    if (!leaves || corrected.empty()) continue;
    // It passes on nothing if it goes together with all that it corrected, or lives on in a
    // rewrite.
    LACUNA_ASSIGN(const auto along,
                  CorrectedInScope(change, {{correction, corrected}}, terms, contents));
    if (along.size() == corrected.size() || (!change.deletes() && !EndsRows(change))) continue;
    const std::optional<size_t> term = terms.Of(correction.name);
    for (const auto& [name, link] : arrivals.links) {
      const rules::Intent& intent = link.file->intent;
      if ((intent.appends && !intent.replaces) || (link.term != term && filled.contains(term)))
        continue;
      LACUNA_TRY(contents.NoteUpsert({name, link.file->published_id()}, {correction}));
    }
  }
  return {};
}

}  // namespace lacuna::publish
