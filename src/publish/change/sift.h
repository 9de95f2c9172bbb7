// Which of a change's files a version takes, and what it then records.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/result.h"
#include "publish/change/change.h"

namespace lacuna::publish {

struct Arrivals {
  std::vector<const StagedFile*> files;              // those that are taken, in the change's order
  std::map<std::string, const StagedFile*> by_name;  // the same
  std::map<std::string, size_t> terms;  // by name, the place in Terms of the scope that each fills
  std::set<std::string> present;        // names under which the version keeps those very files
  std::vector<Alias> aliases;
  std::vector<std::pair<const StagedFile*, Error>> refused;
  std::vector<std::string> notes;                  // for the user, on files that are left out
  std::map<std::string, std::string> index_notes;  // for TreeEdit::notes
};

// Has rules/judge.h judge the files beside `removals`. Fails only if metadata can't be read. For
// --replace-all, `root` has an empty tree, and `replaced` may give the version that had the files.
Result<Arrivals> SiftFiles(Table& table, const format::Root& root, const Change& change,
                           std::span<const Removal> removals,
                           const format::Root* replaced = nullptr);

}  // namespace lacuna::publish
