#include "publish/record/lent_rows.h"

#include <algorithm>
#include <string_view>
#include <vector>

#include "publish/moved/listed_rows.h"
#include "publish/record/stand_ins.h"

namespace lacuna::publish {

using rules::Contents;
using rules::Published;

namespace {

// A publish may start above the top of an export, or below it. A lender outside the folder at which
// it starts may come by another, from its own folder or from the top.
std::set<std::string> NamesInTable(const std::string& lender, const StagedFile& borrower) {
  const std::string& in_export = borrower.parts.front().name;
  auto left_out = std::ranges::count(in_export, '/') - std::ranges::count(borrower.entry.name, '/');
  if (left_out <= 0) return {FoldersAboveExport(borrower.entry.name, borrower.parts) + lender};
  size_t start = 0;
  for (; left_out > 0 && lender.find('/', start) != std::string::npos; --left_out)
    start = lender.find('/', start) + 1;
  return {lender, lender.substr(start)};
}

}  // namespace

Result<std::set<Published>> FollowBorrowers(const std::set<Published>& borrowers,
                                            const format::Tree& tree, format::PageSource& pages,
                                            Contents& contents, const Contents::Upserts& upserts) {
  std::set<Published> staying;
  std::set<Published> gone;
  for (const Published& file : borrowers) {
    LACUNA_ASSIGN(const rules::Heirs heirs, contents.HeirsOf(file));
    staying.insert(heirs.files.begin(), heirs.files.end());
    gone.insert(heirs.gone.begin(), heirs.gone.end());
    if (heirs.files.empty()) gone.insert(file);
  }
  LACUNA_ASSIGN(Followed followed, FollowStandIns(std::move(gone), tree, pages, contents, upserts));
  staying.merge(followed.staying);
  return staying;
}

Result<Lenders> FindLenders(const format::Root& root, format::PageSource& pages) {
  LACUNA_ASSIGN(Contents contents, Contents::Open(root, pages));
  LACUNA_ASSIGN(const Contents::Loans loans, contents.ListLoans());
  Lenders lenders;
  if (loans.empty()) return lenders;
  LACUNA_ASSIGN(const Contents::Upserts upserts, contents.ListUpserts());
  Lenders by_heir;
  std::map<Published, std::set<Published>> heirs;
  for (const auto& [lender, borrowers] : loans) {
    for (const Published& file : borrowers) {
      const auto [known, is_first] = heirs.try_emplace(file);
      if (is_first) {
        LACUNA_ASSIGN(known->second, FollowBorrowers({file}, root.tree, pages, contents, upserts));
      }
      for (const Published& heir : known->second) by_heir[heir.name].insert(lender);
    }
  }
  for (auto& [name, names] : by_heir) {
    LACUNA_ASSIGN(const auto found, format::FindFiles(root.tree, pages, {&name, 1}));
    if (const auto& holder = found.front()) lenders[holder->entry.name].merge(names);
  }
  return lenders;
}

void AddListedLoans(std::span<const StagedFile* const> files, Contents::Loans& loans) {
  std::set<std::string_view> given;
  std::map<std::string_view, std::string> by_origin;
  for (const StagedFile* file : files) {
    if (file->parts.empty()) continue;
    given.insert(file->entry.name);
    by_origin[file->parts.front().name] = file->entry.name;
  }
  const auto is_given = [&](const std::string& name) { return given.contains(name); };
  for (const StagedFile* file : files) {
    if (file->parts.empty()) continue;
    for (const std::string& lender : file->parts.front().lenders) {
      std::set<std::string> names = NamesInTable(lender, *file);
      // What is left of it may come under any other name.
      if (std::ranges::none_of(names, is_given) && by_origin.contains(lender))
        names.insert(by_origin.at(lender));
      names.erase(file->entry.name);
      for (const std::string& name : names)
        loans[name].insert({file->entry.name, file->published_id()});
    }
  }
}

Status AddLoansOfRewrite(const format::Root& basis, format::PageSource& pages,
                         std::span<const Published> inputs,
                         std::span<const StagedFile* const> outputs, Contents::Loans& loans) {
  if (!basis.tree.moves || std::ranges::all_of(outputs, &StagedFile::exported)) return {};
  LACUNA_ASSIGN(const ListedRows listed, ListedRows::Load(basis.tree, pages));
  std::map<std::string_view, std::set<std::string_view>> homes;  // by the file that stores the rows
  for (const Slice& slice : listed.slices) {
    if (slice.move == nullptr) continue;
    const std::optional<size_t> host = listed.HostOf(*slice.move);
    if (host == slice.file) continue;
    homes[listed.files[slice.file].name].insert(host ? listed.files[*host].name
                                                     : listed.moves.homes()[slice.move->home]);
  }
  std::map<std::string_view, const StagedFile*> by_name;
  for (const StagedFile* file : outputs) by_name[file->entry.name] = file;
  for (const Published& input : inputs) {
    // A name that is free leads to all the outputs by itself.
    if (!homes.contains(input.name) || !by_name.contains(input.name)) continue;
    const StagedFile* rest = by_name.at(input.name);
    if (rest->entry.live_rows() >= listed.files[listed.places.at(input.name)].live_rows()) continue;
    const auto lend = [&](const StagedFile* file) {
      if (file != rest) loans[input.name].insert({file->entry.name, file->published_id()});
    };
    for (const std::string_view home : homes.at(input.name)) {
      if (by_name.contains(home)) {
        lend(by_name.at(home));
      } else {
        std::ranges::for_each(outputs, lend);
      }
    }
  }
  return {};
}

}  // namespace lacuna::publish
