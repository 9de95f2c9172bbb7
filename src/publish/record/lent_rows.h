// An export writes corrected rows into the files that they correct, and what is left of their own
// file keeps its name. That name has *lent* those rows, and goes on standing for them. So exported
// files list their lenders, and a table that takes them keeps the list: see Contents::ListLoans.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>

#include "base/result.h"
#include "format/root.h"
#include "publish/input/staged_file.h"
#include "rules/record/contents.h"

namespace lacuna::publish {

// The files that stay, and have the rows of `borrowers` or stand in for those that have gone.
Result<std::set<rules::Published>> FollowBorrowers(const std::set<rules::Published>& borrowers,
                                                   const format::Tree& tree,
                                                   format::PageSource& pages,
                                                   rules::Contents& contents,
                                                   const rules::Contents::Upserts& upserts);

// By the name of a stored file, the names whose rows it has.
using Lenders = std::map<std::string, std::set<std::string>>;
Result<Lenders> FindLenders(const format::Root& root, format::PageSource& pages);

// Adds what the exported ones among these files list.
void AddListedLoans(std::span<const StagedFile* const> files, rules::Contents::Loans& loans);

// Another tool's rewrite of an export of `basis` lists nothing, but may keep the files' names.
Status AddLoansOfRewrite(const format::Root& basis, format::PageSource& pages,
                         std::span<const rules::Published> inputs,
                         std::span<const StagedFile* const> outputs, rules::Contents::Loans& loans);

}  // namespace lacuna::publish
