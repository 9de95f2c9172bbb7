#include "publish/change/lenders.h"

#include <algorithm>
#include <optional>
#include <vector>

#include "publish/change/sift.h"
#include "publish/record/exported_files.h"
#include "publish/record/extent.h"
#include "publish/record/lent_rows.h"

namespace lacuna::publish {
namespace {

using Loans = rules::Contents::Loans;
using rules::Published;

// The lenders in a change's scope. Those that come back as themselves or as their exports are in
// neither set.
struct InScope {
  std::set<std::string> ended;
  std::set<std::string> rewritten;
};

InScope SortLenders(const Change& change, const Terms& terms, const Loans& loans) {
  if (loans.empty()) return {};
  std::set<Published> brought;
  for (const StagedFile& file : change.files) {
    brought.insert({file.entry.name, file.published_id()});
    for (const Ancestor& each : AncestorsOf(file)) {
      brought.insert({each.name, each.id});
      // The file may have come without some of its folders.
      if (each.name == file.parts.front().name) brought.insert({file.entry.name, each.id});
    }
  }
  std::set<std::string_view> returning;
  std::set<std::optional<size_t>> rewritten;
  for (const Removal& removal : change.removals) {
    if (removal.id && brought.contains({removal.name, *removal.id})) returning.insert(removal.name);
    if (IsRewritten(change, removal)) rewritten.insert(terms.Of(removal.name));
  }
  InScope lenders;
  for (const auto& [name, borrowers] : loans) {
    const std::optional<size_t> term = terms.Of(name);
    if (term && !returning.contains(name))
      (rewritten.contains(term) ? lenders.rewritten : lenders.ended).insert(name);
  }
  return lenders;
}

// Such a rewrite was not made from the files that it replaces alone.
Result<bool> RewriteGainsRows(Table& table, const format::Tree& tree, const Change& change,
                              const Workspace& workspace) {
  int64_t gain = 0;
  for (const StagedFile& file : change.files) {
    if (file.intent.rewrites) gain += static_cast<int64_t>(file.entry.live_rows());
  }
  for (const Removal& removal : change.removals) {
    if (!IsRewritten(change, removal)) continue;
    LACUNA_ASSIGN(const auto found, format::FindFiles(tree, table, {&removal.name, 1}));
    const std::optional<format::NamedFile>& named = found.front();
    if (!named) continue;
    // A folder may stand for both a merged file and its parts.
    if (named->absorbed &&
        std::ranges::count(change.removals, named->entry.name, &Removal::name) > 0)
      continue;
    LACUNA_ASSIGN(const auto rows, CountRowsOf(table, removal.name, *named, workspace));
    gain -= static_cast<int64_t>(rows.value_or(0));
  }
  return gain > 0;
}

// Of the names that exported files among the change's list as lenders, those that it removes by
// name, or replaces by a file that is of no export.
std::set<std::string> FindLendersBehindNewFiles(const Change& change) {
  std::vector<const StagedFile*> exported;
  std::set<std::string_view> others;
  for (const StagedFile& file : change.files) {
    if (file.exported) exported.push_back(&file);
    if (!file.exported && !file.intent.appends) others.insert(file.entry.name);
  }
  Loans loans;
  AddListedLoans(exported, loans);
  for (const StagedFile* file : exported) loans.erase(file->entry.name);
  std::set<std::string> names;
  for (const auto& [name, borrowers] : loans) {
    const auto term = change.terms.find(name);
    if (others.contains(name) || (term != change.terms.end() && (!term->second || !others.empty())))
      names.insert(name);
  }
  return names;
}

}  // namespace

Result<std::map<std::string, std::set<Published>>> FindLentRows(
    Table& table, const format::Root& draft, const Change& change, const Terms& terms,
    rules::Contents& contents, const Workspace& workspace) {
  LACUNA_ASSIGN(Loans loans, contents.ListLoans());
  auto [ended, rewritten] = SortLenders(change, terms, loans);
  LACUNA_ASSIGN(const bool gains,
                rewritten.empty() ? false : RewriteGainsRows(table, draft.tree, change, workspace));
  if (gains) ended.merge(rewritten);
  std::map<std::string, std::set<Published>> lent;
  if (ended.empty()) return lent;
  LACUNA_ASSIGN(const auto upserts, contents.ListUpserts());
  const std::set<std::string> lent_again = FindLendersBehindNewFiles(change);
  for (const std::string& name : ended) {
    std::set<Published>& borrowers = loans.at(name);
    if (lent_again.contains(name)) lent[name] = borrowers;
    // Otherwise a borrower's own term answers for all its rows.
    std::erase_if(borrowers, [&](const Published& file) { return terms.Of(file.name); });
    LACUNA_ASSIGN(std::set<Published> staying,
                  FollowBorrowers(borrowers, draft.tree, table, contents, upserts));
    lent[name].merge(staying);
  }
  return lent;
}

Status RecordLoans(Table& table, const Change& change, const Terms& terms,
                   std::span<const Published> inputs, std::span<const StagedFile* const> taken,
                   rules::Contents& contents) {
  Loans brought;
  AddListedLoans(taken, brought);
  if (change.based_on) {
    const Status added = AddLoansOfRewrite(*change.based_on, table, inputs, taken, brought);
    // It may be the way on from a version that has lost its moves.
    if (!added.ok() && added.error().reason != Reason::kNotHere) return added;
  }
  if (brought.empty() && change.terms.empty()) return {};
  LACUNA_ASSIGN(Loans loans, contents.ListLoans());
  for (const std::string& name : SortLenders(change, terms, loans).ended) {
    loans.erase(name);
    contents.SetLoan(name, {});
  }
  for (auto& [name, borrowers] : brought) {
    borrowers.merge(loans[name]);
    contents.SetLoan(name, borrowers);
  }
  return {};
}

}  // namespace lacuna::publish
