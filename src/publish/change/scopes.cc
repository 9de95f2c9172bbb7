#include "publish/change/scopes.h"

#include <algorithm>
#include <ranges>

#include "format/columns/partition.h"
#include "format/tree/name_prefix.h"
#include "format/tree/notes.h"
#include "publish/change/folder_removals.h"
#include "publish/change/removals.h"
#include "rules/record/earlier_notes.h"

namespace lacuna::publish {
namespace {

std::string_view PropertyOf(const std::map<std::string, std::string>& properties) {
  const auto found = properties.find(kGoesByProperty);
  return found == properties.end() ? std::string_view() : found->second;
}

// Whether a release before 0.5.0 may have put rows of one name into a file of another.
Result<bool> MayHaveUntracedRows(Table& table, const format::Root& head) {
  LACUNA_ASSIGN(const auto newest_first,
                table.tier().History(table.name(), {head.number, head.number}));
  std::optional<uint64_t> first;
  for (const net::Version& version : newest_first) {
    if (version.dropped) break;
    if (version.operation == "replace" || version.operation == kDeleteOperation)
      first = version.token.number;
  }
  if (!first) return false;
  LACUNA_ASSIGN(const uint64_t last, rules::LastUntracedVersion(head.tree, table));
  return last >= *first;
}

// Empty unless each part of the folder is a `column=value`.
std::vector<format::PartitionValue> ValuesOf(const std::string& folder) {
  const auto values = format::PartitionOf(folder + "file");
  const bool is_all = folder.ends_with('/') && values.ok() &&
                      std::ssize(*values) == std::ranges::count(folder, '/');
  return is_all ? *values : std::vector<format::PartitionValue>();
}

std::string InQuotes(std::string_view text, char quote) {
  std::string quoted(1, quote);
  for (const char letter : text) quoted.append(letter == quote ? 2 : 1, letter);
  return quoted + quote;
}

std::string AsTyped(const Change& change, const Terms::Term& term) {
  if (change.growing.contains(term.text)) return "--growing " + term.text;
  return (term.replaces ? "--replace " : "--remove ") + term.text;
}

// Whether the command removes rows and appends others, and replaces none.
bool IsWindow(const Change& change) {
  const auto appends = [](const StagedFile& file) { return file.intent.appends; };
  return !change.terms.empty() && std::ranges::any_of(change.files, appends) &&
         std::ranges::count(std::views::values(change.terms), true) == 0;
}

TypedCommand WithDeletion(const Change& change) {
  return change.typed.Without({"--remove", "--remove-list", "--based-on"})
      .With("--delete-where", "CONDITION");
}

Error ReplacedByValues(const Change& change) {
  const std::string window =
      IsWindow(change)
          ? ". If their rows are new, say which are to leave: `" + WithDeletion(change).Text() + "`"
          : "";
  return Fail(Code::kConflict, Reason::kOutsideScope,
              "the table goes by values, so rows may have left that name and others may belong to "
              "it. Say which rows the files replace, with a condition such as \"day = 5\": `{}`{}",
              WithCondition(change.typed, true).Text(), window);
}

Error RemovedByValues(const Change& change, std::string_view why) {
  return Fail(Code::kConflict, Reason::kOutsideScope,
              "the table goes by values, and {}. Say which rows are to leave: `{}`. Or add "
              "--allow-duplicates to take out only the rows that are stored under that name, which "
              "brings no corrected row back",
              why, WithDeletion(change).Text());
}

Error Folded(const Change& change, const std::string& name, const rules::Fold& fold) {
  if (fold.is_copy) {
    TypedCommand both = change.typed.With("--remove", fold.holder);
    const auto is_placed = [](const StagedFile& file) { return file.intent.appends; };
    if (!change.files.empty() && std::ranges::none_of(change.files, is_placed))
      both = both.With("--before", fold.holder);
    return Fail(
        Code::kConflict, Reason::kOutsideScope,
        "'{}' was left out as a copy of '{}', which has its rows. To take that out too: `{}`", name,
        fold.holder, both.Text());
  }
  const std::string where = fold.holder.empty()          ? "other files of the table"
                            : fold.holder.ends_with('/') ? "other files of " + fold.holder
                                                         : "'" + fold.holder + "'";
  const std::string all = fold.holder.empty() ? "--replace-all" : "--replace " + fold.holder;
  const TypedCommand by_values = change.files.empty() || IsWindow(change)
                                     ? WithDeletion(change)
                                     : WithCondition(change.typed, false);
  return Fail(
      Code::kConflict, Reason::kOutsideScope,
      "the rows that '{}' once had may now be in {}. Give all of those rows with {}, or say "
      "which are meant: `{}`. If just the rows that are stored under that name are meant, "
      "add --allow-duplicates",
      name, where, all, by_values.Text());
}

Status CheckRemovalByValues(const Change& change, const std::string& name,
                            const std::set<std::string>& changed, rules::Contents& contents) {
  if (name.ends_with('/') || IsMergedName(name))
    return RemovedByValues(change, "there a folder or a merged file stands for no rows");
  LACUNA_ASSIGN(const std::optional<rules::Fold> fold, contents.FoldOf(name));
  if (!changed.contains(name) && !fold) return {};
  return RemovedByValues(change, "that file is a correction, or has had rows corrected or deleted");
}

Status CheckScopeByNames(const format::Root& draft, const Change& change, const Terms& terms,
                         const std::string& term, rules::Contents& contents) {
  std::set<std::string> names = {term};
  if (term.ends_with('/')) {
    LACUNA_ASSIGN(names, contents.FormerNames(term));
  }
  // ExpandRemovals has found that no file outside such a folder can have its values.
  const bool has_own_values = HasOwnValues(draft, term);
  // An export may have changed the name, so a scope with no file may still have rows.
  const auto is_inside = [&](const Removal& each) { return terms.Of(each.name) == terms.Of(term); };

  if (draft.properties.contains(kFromExportProperty) && !has_own_values &&
      std::ranges::none_of(change.removals, is_inside) && !change.files.empty() &&
      !change.growing.contains(term))
    return Folded(change, term, rules::Fold());
  for (const std::string& name : names) {
    LACUNA_ASSIGN(const std::optional<rules::Fold> fold, contents.FoldOf(name));
    if (!fold || terms.Cover(*fold)) continue;
    // A single file may have come without its folders' values.
    if (!has_own_values || !(fold->holder.empty() || fold->holder.ends_with('/')))
      return Folded(change, name, *fold);
  }
  return {};
}

}  // namespace

Terms::Terms(const std::map<std::string, bool>& terms, rules::PlaceComparer& places)
    : places_(places) {
  for (const auto& [text, replaces] : terms) {
    // A folder sorts before all that lies in it.
    if (const std::optional<size_t> outer = Of(text); outer && all_[*outer].replaces == replaces)
      continue;
    if (text.ends_with('/')) {
      folders_.insert(folders_.begin(), all_.size());
    } else {
      names_.emplace(text, all_.size());
    }
    all_.push_back({text, replaces});
  }
}

std::optional<size_t> Terms::Of(const std::string& name) const {
  if (const auto found = names_.find(name); found != names_.end()) return found->second;
  for (const size_t term : folders_) {
    if (places_.SpellingOf(all_[term].text, name)) return term;
  }
  return std::nullopt;
}

bool Terms::Cover(const rules::Fold& fold) const {
  // No name is empty or ends in '/', so only a folder can stand for such a holder.
  return !fold.holder.empty() && Of(fold.holder.ends_with('/') ? fold.holder + '*' : fold.holder);
}

bool HasByValuesProperty(const format::Root& root) {
  return PropertyOf(root.properties) == kByValues;
}

bool HasOwnValues(const format::Root& root, const std::string& scope) {
  const std::vector<format::PartitionValue> values = ValuesOf(scope);
  return !values.empty() && std::ranges::all_of(values, [&](const auto& value) {
    return format::FindColumn(root.columns, value.column) != nullptr;
  });
}

Result<bool> GoesByValues(Table& table, const format::Root& root) {
  if (HasByValuesProperty(root)) return true;
  return rules::HasEarlierUpserts(root.tree, table);
}

Result<std::string> ChooseMode(Table& table, const format::Root& head, const Change& change) {
  if (PropertyOf(change.properties) == kByValues) return std::string(kByValues);
  if (head.number == 0)
    return std::string(change.upserts() || change.is_fed ? kByValues : kByNames);
  if (change.terms.empty() && !change.deletes() && !change.replace_all) return std::string();
  LACUNA_ASSIGN(const bool by_values, GoesByValues(table, head));
  if (by_values) return std::string(kByValues);
  if (!PropertyOf(head.properties).empty() || change.replace_all ||
      (change.overrules_folds && !change.terms.empty()))
    return std::string(kByNames);
  LACUNA_ASSIGN(const bool is_in_doubt, MayHaveUntracedRows(table, head));
  return std::string(is_in_doubt ? "" : kByNames);
}

void CheckMode(const std::string& mode, const Change& change, Problems& problems) {
  if (mode != kByValues && (change.upserts() || change.replaces_rows)) {
    problems.Check(
        change.upserts() ? "--upsert-by" : "--replace-where",
        Fail(Code::kConflict, Reason::kOutsideScope,
             "it moves rows from file to file, and this table goes by the names of its "
             "files. To have it go by values for good, so that --replace-where takes the "
             "place of --replace NAME and --growing: `{}`",
             change.typed.With("--by-values").Text()));
  }
  for (const auto& [text, replaces] : change.terms) {
    const std::string subject = AsTyped(change, {text, replaces});
    if (mode == kByValues && (replaces || change.growing.contains(text))) {
      problems.Check(subject, ReplacedByValues(change));
      return;
    }
    if (!mode.empty()) continue;
    problems.Check(
        subject, Fail(Code::kConflict, Reason::kOutsideScope,
                      "a release before 0.5.0 replaced or deleted rows of this table, and did not "
                      "record under which names they came back. If every correction kept its name "
                      "or folder, say so once: `{}`. Otherwise use --by-values with "
                      "--replace-where or --delete-where",
                      change.typed.With("--allow-duplicates").Text()));
    return;
  }
}

Status CheckScopes(Table& table, const format::Root& draft, const std::string& mode,
                   const Change& change, Problems& problems) {
  // The user's word on a table whose names are in doubt would overrule the folds that it does know.
  if (!mode.empty()) CheckMode(mode, change, problems);
  if (change.terms.empty() || !problems.empty()) return {};
  rules::PlaceComparer places(draft.columns, change.columns.rename);
  const Terms terms(change.terms, places);
  std::set<std::optional<size_t>> refilled;
  std::map<std::string_view, std::optional<Digest>> leaving;
  for (const Removal& removal : change.removals) leaving[removal.name] = removal.id;
  for (const StagedFile& file : change.files) {
    // By values, a new state of a removed file may have rows that an upsert has brought.
    const auto old = leaving.find(file.entry.name);
    const bool is_restated = mode == kByValues && !file.intent.doubles && old != leaving.end() &&
                             old->second != file.published_id();
    if (!file.intent.is_stated() || is_restated) refilled.insert(terms.Of(file.entry.name));
  }
  LACUNA_ASSIGN(rules::Contents contents, rules::Contents::Open(draft, table));
  std::set<std::string> changed;
  if (mode == kByValues) {
    const auto names = std::views::keys(change.terms);
    LACUNA_ASSIGN(changed, FindChangedByValues(table, draft.tree, {names.begin(), names.end()}));
  }
  for (size_t i = 0; i < terms.all().size() && problems.empty(); ++i) {
    const Terms::Term& term = terms.all()[i];
    Status checked;
    if (mode == kByValues && refilled.contains(i)) {
      checked = ReplacedByValues(change);
    } else if (change.overrules_folds) {
      continue;
    } else if (mode == kByValues) {
      checked = CheckRemovalByValues(change, term.text, changed, contents);
    } else if (IsMergedName(term.text) && (term.replaces || refilled.contains(i))) {
      checked = Fail(Code::kConflict, Reason::kOutsideScope,
                     "a compaction made that file, and its rows keep the names that they were "
                     "published under. Replace those names or their folder, or say which rows are "
                     "meant: `{}`",
                     WithCondition(change.typed, false).Text());
    } else {
      checked = CheckScopeByNames(draft, change, terms, term.text, contents);
    }
    if (!checked.ok() && checked.error().reason != Reason::kOutsideScope) return checked;
    problems.Check(AsTyped(change, term), checked);
  }
  if (mode.empty() && problems.empty()) CheckMode(mode, change, problems);
  return {};
}

Result<std::set<std::string>> FindChangedByValues(Table& table, const format::Tree& tree,
                                                  const std::set<std::string>& names) {
  std::vector<std::string> keys;
  keys.reserve(names.size());
  for (const std::string& name : names) keys.push_back(rules::NoteOnCut(name).first);
  LACUNA_ASSIGN(const auto cuts, format::FindNotes(tree, table, keys));
  LACUNA_ASSIGN(const auto upserted, rules::NamesInEarlierUpserts(tree, table));
  std::set<std::string> changed;
  for (auto cut = cuts.begin(); const std::string& name : names) {
    if (!(cut++)->empty() || upserted.contains(name)) changed.insert(name);
  }
  return changed;
}

void CheckScopesAreFilled(const format::Root& draft, const Change& change, Problems& problems) {
  rules::PlaceComparer places(draft.columns, change.columns.rename);
  const Terms terms(change.terms, places);
  std::set<std::optional<size_t>> filled;
  for (const StagedFile& file : change.files) filled.insert(terms.Of(file.entry.name));
  for (size_t i = 0; i < terms.all().size(); ++i) {
    const Terms::Term& term = terms.all()[i];
    if (!term.replaces || filled.contains(i)) continue;
    TypedCommand removing = change.typed;
    for (TypedCommand::Word& word : removing.words) {
      if (word.flag == "--replace" && word.value == term.text) word.flag = "--remove";
    }
    problems.Check(AsTyped(change, term),
                   Fail(Code::kConflict, Reason::kOutsideScope,
                        "none of the given files is named so. If its rows are to leave for good: "
                        "`{}`. If the given files have them: `{}`",
                        removing.Text(), WithCondition(change.typed, false).Text()));
  }
}

std::string ConditionOfFolders(std::span<const std::string> folders) {
  std::string any;
  for (const std::string& folder : folders) {
    std::string all;
    for (const auto& [column, text] : ValuesOf(folder)) {
      all += (all.empty() ? "" : " AND ") + InQuotes(column, '"') +
             (text ? " = " + InQuotes(*text, '\'') : " IS NULL");
    }
    if (all.empty()) return "";
    any += (any.empty() ? "" : " OR ") + all;
  }
  return any;
}

TypedCommand WithCondition(const TypedCommand& typed, bool goes_by_values) {
  const TypedCommand command =
      typed.Without({"--replace", "--remove", "--remove-list", "--growing", "--keep-name"})
          .With("--replace-where", "CONDITION");
  return goes_by_values ? command : command.With("--by-values");
}

Result<std::set<std::string>> FindHoldersOf(const format::Root& root, format::PageSource& pages,
                                            const std::string& prefix) {
  LACUNA_ASSIGN(std::set<std::string> holders, format::HoldersOfPrefix(root.tree, pages, prefix));
  LACUNA_ASSIGN(rules::Contents contents, rules::Contents::Open(root, pages));
  LACUNA_ASSIGN(const std::set<std::string> names, contents.FormerNames(prefix));
  std::set<std::string> others;
  for (const std::string& name : names) {
    LACUNA_ASSIGN(const std::optional<rules::Fold> fold, contents.FoldOf(name));
    if (fold && !fold->holder.starts_with(prefix)) others.insert(fold->holder);
  }
  const std::vector<format::PartitionValue> values = ValuesOf(prefix);
  rules::PlaceComparer places(root.columns);
  for (const std::string& other : others) {
    LACUNA_ASSIGN(const auto stored, format::HoldersOfPrefix(root.tree, pages, other));
    const std::vector<std::string> listed(stored.begin(), stored.end());
    LACUNA_ASSIGN(const auto found, format::FindFiles(root.tree, pages, listed));
    for (const std::optional<format::NamedFile>& file : found) {
      if (file && MayHaveValues(root, places, file->entry, values))
        holders.insert(file->entry.name);
    }
  }
  return holders;
}

}  // namespace lacuna::publish
