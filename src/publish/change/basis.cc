#include "publish/change/basis.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "format/new_table.h"
#include "format/rollback.h"
#include "format/tree/added_files.h"
#include "format/tree/notes.h"
#include "publish/change/folder_removals.h"
#include "publish/change/removals.h"
#include "publish/change/row_chooser.h"
#include "publish/change/scopes.h"
#include "publish/head/history.h"
#include "publish/merge/deletion.h"
#include "publish/record/extent.h"

namespace lacuna::publish {
namespace {

using format::FileEntry;
using format::NamedFile;
using format::Root;

Error TableChanged(std::string_view how) {
  return Fail(Code::kConflict, Reason::kTableChanged,
              "{}; look at `lacuna log`, and publish or stage it again if "
              "you still mean it",
              how);
}

Error ColumnChanged(const format::Column& column, std::string_view how) {
  return Fail(Code::kConflict, Reason::kTableChanged,
              "the column '{}' has been {} since; start again from the latest version", column.name,
              how);
}

class Comparison {
 public:
  Comparison(Table& table, const Root& head, const Root& draft, const Change& change,
             const Workspace& workspace, Problems& problems)
      : table_(table),
        head_(head),
        draft_(draft),
        change_(change),
        workspace_(workspace),
        problems_(problems) {}

  Status Run() {
    const Basis basis = change_.basis.value_or(Basis{head_.number});
    for (const Basis::Seen& seen : basis.seen) {
      LACUNA_ASSIGN(const bool is_ours, DescendsFrom(seen));
      if (is_ours) continue;
      return Refuse("the command",
                    std::format("it read {}@{}, and that table has since been dropped or restored",
                                table_.name(), seen.number));
    }
    LACUNA_TRY(CheckFiles());
    if (basis.number == head_.number || !problems_.empty()) return {};
    LACUNA_TRY(CheckFolders());
    const bool chose_rows = basis.has_chosen_rows && change_.deletes();
    if (!change_.replace_all && !chose_rows) return {};
    // A list that is committed again has seen its own commit.
    LACUNA_ASSIGN(const uint64_t used_at, VersionThatUsed(table_, head_.tree, change_.lists));
    const uint64_t number = std::max(basis.number, used_at);
    LACUNA_ASSIGN(const format::Effects effects,
                  EffectsBetween(table_, number, head_.number, format::kTakesRowsOut));
    if (!format::HasAny(effects, format::kChangesRows)) return {};
    LACUNA_ASSIGN(const std::optional<Root> then,
                  number == 0 ? std::optional(Root()) : OpenUnlessExpired(table_, number));
    const bool some_went = format::HasAny(effects, format::kTakesRowsOut);
    return chose_rows ? CheckChosenRows(number, then, some_went) : CheckAllRows(then, some_went);
  }

 private:
  Status Refuse(std::string_view subject, std::string_view how) {
    problems_.Check(subject, TableChanged(how));
    return {};
  }

  Result<bool> DescendsFrom(const Basis::Seen& seen) {
    if (seen.number > head_.number || seen.number < format::FirstVersionNumber(head_)) return false;
    if (seen.number == head_.number) return !seen.root || seen.root == draft_.parent;
    LACUNA_ASSIGN(const auto then, table_.tier().History(table_.name(), {seen.number, 1}));
    if (then.front().dropped || (seen.root && seen.root != then.front().token.root)) return false;
    // A rollback may have gone back to an earlier table of this name.
    if (format::LastPossibleRollback(head_) <= seen.number) return true;
    LACUNA_ASSIGN(const std::optional<Root> root, OpenUnlessExpired(table_, seen.number));
    return !root || format::SameTable(*root, head_);
  }

  // Whether the change puts other rows in the place of those that a term takes out.
  bool Supplants(bool is_replaced) const {
    const auto is_unstated = [](const StagedFile& file) { return !file.intent.is_stated(); };
    return is_replaced || std::ranges::any_of(change_.files, is_unstated);
  }

  Result<Root> ParentOf(const Root& child) {
    LACUNA_ASSIGN(std::optional<Root> parent, OpenUnlessExpired(table_, child.number - 1));
    if (parent) return *std::move(parent);
    return Fail(Code::kConflict, Reason::kFileReplaced,
                "version {} has expired, so nothing tells whether the files to remove have "
                "changed; start again from the latest version",
                child.number - 1);
  }

  // FindRemoved tells of those that no longer have their ids.
  Status CheckFiles() {
    const std::span<const Removal> all = change_.removals;
    LACUNA_ASSIGN(const auto found, format::FindFiles(head_.tree, table_, NamesOf(all)));
    std::map<uint64_t, std::vector<Removal>> by_version;
    for (size_t i = 0; i < all.size(); ++i) {
      const std::optional<NamedFile>& file = found[i];
      if (all[i].seen_in != 0 && all[i].seen_in < head_.number && file && file->id == all[i].id)
        by_version[all[i].seen_in].push_back(all[i]);
    }
    for (auto& [number, removals] : by_version) {
      LACUNA_ASSIGN(const auto again,
                    format::PublishedAfter(number, head_, NamesOf(removals), table_,
                                           std::bind_front(&Comparison::ParentOf, this)));
      for (const Removal& removal : removals) {
        if (again.contains(removal.name))
          problems_.Check(removal.AsTyped(), FileChanged("replaced"));
      }
      // Whoever only removes a file means all the rows that are left of it.
      std::erase_if(removals, [&](const Removal& removal) {
        return !Supplants(removal.is_replaced) && (!change_.based_on || removal.apart_from_rewrite);
      });
      if (again.empty() && !removals.empty()) LACUNA_TRY(CheckNotCut(number, removals));
    }
    return {};
  }

  Status CheckNotCut(uint64_t number, std::span<const Removal> removals) {
    LACUNA_ASSIGN(const auto effects,
                  EffectsBetween(table_, number, head_.number, format::kCutsFiles));
    if (!format::HasAny(effects, format::kCutsFiles)) return {};
    LACUNA_ASSIGN(const std::optional<Root> seen, OpenUnlessExpired(table_, number));
    const std::vector<std::string> names = NamesOf(removals);
    LACUNA_ASSIGN(const auto then,
                  format::FindFiles(seen ? seen->tree : format::Tree(), table_, names));
    LACUNA_ASSIGN(const auto now, format::FindFiles(head_.tree, table_, names));
    for (size_t i = 0; i < names.size(); ++i) {
      LACUNA_ASSIGN(const bool is_same,
                    HasSameRows(names[i], number, then[i], now[i].value_or(NamedFile())));
      if (!is_same)
        problems_.Check(removals[i].AsTyped(),
                        FileChanged("deleted rows of, or brought rows back to,"));
    }
    return {};
  }

  // False unless that is certain. `then` is empty if its version has expired.
  Result<bool> HasSameRows(const std::string& name, uint64_t number,
                           const std::optional<NamedFile>& then, const NamedFile& now) {
    if (!then) {
      const std::string key = rules::NoteOnCut(name).first;
      LACUNA_ASSIGN(const auto cut, format::FindNotes(head_.tree, table_, {&key, 1}));
      return !now.absorbed && cut.front().empty();
    }
    if (then->entry.state() == now.entry.state())
      return then->entry.written_at == now.entry.written_at;
    // Unless rows have come back, a file only loses some, and so their number tells.
    if (format::LastPossibleRollback(head_) > number ||
        (then->entry.id == now.entry.id && !now.absorbed))
      return false;
    LACUNA_ASSIGN(const auto before, CountRowsOf(table_, name, *then, workspace_));
    LACUNA_ASSIGN(const auto after, CountRowsOf(table_, name, now, workspace_));
    return before && before == after;
  }

  // A folder must stand for no file by now that the change neither takes out nor gives.
  Status CheckFolders() {
    const auto keys = std::views::keys(change_.terms);
    const std::vector<std::string> asked(keys.begin(), keys.end());
    if (std::ranges::none_of(asked, [](const auto& term) { return term.ends_with('/'); }))
      return {};
    rules::PlaceComparer places(draft_.columns, change_.columns.rename);
    const Terms terms(change_.terms, places);
    std::vector<std::string> replaced = asked;
    std::erase_if(replaced, [&](const std::string& term) { return !change_.terms.at(term); });
    LACUNA_ASSIGN(auto meant, ExpandRemovals(head_.tree, table_, draft_, places, asked, replaced));
    for (const Removal& removal : change_.removals) meant.erase(removal.name);
    std::set<rules::Published> given;
    for (const StagedFile& file : change_.files)
      given.insert({file.entry.name, file.published_id()});
    const std::vector<std::string> names(meant.begin(), meant.end());
    LACUNA_ASSIGN(const auto found, format::FindFiles(head_.tree, table_, names));
    LACUNA_ASSIGN(rules::Contents contents, rules::Contents::Open(head_, table_));
    for (size_t i = 0; i < names.size(); ++i) {
      const std::optional<NamedFile>& file = found[i];
      const std::optional<size_t> term = terms.Of(names[i]);
      if (!file || !term || !Supplants(terms.all()[*term].replaces) ||
          given.contains({names[i], file->id}))
        continue;
      LACUNA_ASSIGN(const uint64_t came_at, contents.CameAt({names[i], file->id}));
      if (came_at == 0 && IsMergedName(names[i])) continue;  // Its parts tell.
      problems_.Check(names[i],
                      Fail(Code::kConflict, Reason::kFileReplaced,
                           "it lies in a folder that is to be replaced, and another commit has put "
                           "files there; start again from the latest version"));
      break;
    }
    return {};
  }

  Status CheckAllRows(const std::optional<Root>& then, bool some_went) {
    if (then && (then->tree.files == head_.tree.files ||
                 (!some_went && then->tree.summary.rows == head_.tree.summary.rows)))
      return {};
    return Refuse("--replace-all",
                  "it would undo another commit, which has changed the table's rows since the "
                  "command read them");
  }

  Result<uint64_t> CountChosen(const RowChoice& choice, std::span<const FileEntry> files) {
    uint64_t rows = 0;
    for (const FileEntry& file : files) {
      LACUNA_ASSIGN(PartialCopy copy, PartialCopy::Open(table_, file, workspace_.temp_dir));
      LACUNA_ASSIGN(const Chosen chosen, choice.find(file, copy, workspace_.jobs));
      rows += chosen.rows.Without(file.marks).count();
    }
    return rows;
  }

  // Whether the choice may take a row that the version with that number lacked. `files` are those
  // of the head that it may take rows of.
  Result<bool> MayChooseLaterRow(const RowChoice& choice, std::span<const FileEntry> files,
                                 uint64_t number, const std::optional<Root>& then) {
    const bool may_have_gone_back = format::LastPossibleRollback(head_) > number;
    const format::Tree seen = then ? then->tree : format::Tree();
    for (const FileEntry& file : files) {
      if (!may_have_gone_back && file.written_at <= number) continue;
      LACUNA_ASSIGN(PartialCopy copy, PartialCopy::Open(table_, file, workspace_.temp_dir));
      LACUNA_ASSIGN(const Chosen chosen, choice.find(file, copy, workspace_.jobs));
      const format::Marks rows = chosen.rows.Without(file.marks);
      LACUNA_ASSIGN(const auto before, format::FindFiles(seen, table_, {&file.name, 1}));
      if (rows.empty() || before.front().value_or(NamedFile()).entry == file) continue;
      if (may_have_gone_back || !IsMergedName(file.name)) return true;
      // A merged file has the date of its newest input.
      LACUNA_ASSIGN(const std::vector<Part> parts, PartsWith(copy, rows));
      LACUNA_ASSIGN(const auto now, format::FindFiles(head_.tree, table_, {&file.name, 1}));
      const rules::Published whole{file.name, now.front().value_or(NamedFile()).id};
      LACUNA_ASSIGN(const bool has_later, HasLaterPart(whole, parts, number, seen));
      if (has_later) return true;
    }
    return false;
  }

  // A channel's files have no note of their version, so only `seen` can tell that they are old.
  Result<bool> HasLaterPart(const rules::Published& whole, std::span<const Part> parts,
                            uint64_t number, const format::Tree& seen) {
    LACUNA_ASSIGN(rules::Contents contents, rules::Contents::Open(head_, table_));
    LACUNA_ASSIGN(const uint64_t published_at, contents.CameAt(whole));
    if (published_at > number || parts.empty()) return true;
    for (size_t i = 0; i < parts.size(); ++i) {
      LACUNA_ASSIGN(const uint64_t came_at, contents.CameAt({parts[i].name, parts[i].id}));
      if (came_at > number) return true;
      if (came_at != 0 || WasMerged(parts, i)) continue;
      LACUNA_ASSIGN(const auto found, format::FindFiles(seen, table_, {&parts[i].name, 1}));
      if (found.front().value_or(NamedFile()).id != parts[i].id) return true;
    }
    return false;
  }

  Status CheckChosenRows(uint64_t number, const std::optional<Root>& then, bool some_went) {
    LACUNA_ASSIGN(const RowChoice choice, change_.chooser->Choose(draft_, change_));
    LACUNA_ASSIGN(const auto files, format::ListFiles(head_.tree, table_, choice.may_match));
    LACUNA_ASSIGN(const bool some_came, MayChooseLaterRow(choice, files, number, then));
    const char* subject = change_.lists.empty() ? "the command" : "the list";
    const char* since =
        change_.lists.empty() || change_.based_on ? "the version that it read" : "it was staged";
    if (some_came) {
      return Refuse(
          subject,
          std::format("it may take out rows that another commit has written since {}", since));
    }
    // Rows that are gone already matter only if the files would bring them back.
    const auto is_appended = [](const StagedFile& file) { return file.intent.appends; };
    if (!some_went || number == 0 ||
        (!change_.upserts() && !change_.replaces_rows &&
         std::ranges::all_of(change_.files, is_appended)))
      return {};
    // After --replace-all, the old files have none of today's columns.
    const auto is_older = [&](const format::Column& column) { return column.added_at <= number; };
    if (then && std::ranges::any_of(head_.columns, is_older)) {
      LACUNA_ASSIGN(const auto seen, format::ListFiles(then->tree, table_, choice.may_match));
      LACUNA_ASSIGN(const uint64_t before, CountChosen(choice, seen));
      LACUNA_ASSIGN(const uint64_t after, CountChosen(choice, files));
      if (before == after) return {};
    }
    return Refuse(
        subject,
        std::format("it may bring back rows that another commit has taken out since {}", since));
  }

  Table& table_;
  const Root& head_;
  const Root& draft_;
  const Change& change_;
  const Workspace& workspace_;
  Problems& problems_;
};

}  // namespace

Status CheckBasis(Table& table, const Root& head, const Root& draft, const Change& change,
                  const Workspace& workspace, Problems& problems) {
  return Comparison(table, head, draft, change, workspace, problems).Run();
}

Status CheckRewriteStillFits(const Root& basis, const Root& draft, bool replace_all) {
  if (replace_all && basis.tree.files != draft.tree.files) {
    return Fail(Code::kConflict, Reason::kTableChanged,
                "the table's files have changed since, and --replace-all would lose that; start "
                "again from the latest version");
  }
  for (const format::Column& column : basis.columns) {
    const format::Column* now = format::FindSameColumn(draft.columns, column);
    if (now == nullptr) return ColumnChanged(column, "dropped");
    if (!now->IsStoredAs(column.name, draft.number)) return ColumnChanged(column, "renamed");
    // A folder's text is read anew under another type, and the new files have only the old reading.
    if ((column.partition || now->partition || now->type_chosen) &&
        !format::HoldBoundsAlike(column.type, now->type))
      return ColumnChanged(column, "given another type");
  }
  // The files may have values of a column that a rollback has brought back.
  for (const format::Column& column : draft.columns) {
    if (column.added_at <= basis.number && format::FindSameColumn(basis.columns, column) == nullptr)
      return ColumnChanged(column, "brought back");
  }
  return {};
}

}  // namespace lacuna::publish
