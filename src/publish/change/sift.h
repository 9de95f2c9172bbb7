// Which of a change's files a version takes, and what it then records.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/result.h"
#include "publish/change/change.h"

namespace lacuna::publish {

struct Arrivals {
  // How a file that is taken belongs with those that leave. See rules::Comer.
  struct Link {
    const StagedFile* file = nullptr;
    std::optional<size_t> term;
    std::vector<std::string> namesakes;  // the likeliest first
    size_t run = 0;
  };
  std::vector<const StagedFile*> files;     // those that are taken, in the change's order
  std::map<std::string, Link> links;        // by their names
  std::set<std::string> present;            // names under which the version keeps those very files
  std::vector<const StagedFile*> standing;  // those whose rows stay. Each ends a run.
  std::vector<std::pair<const StagedFile*, Error>> refused;
  std::vector<std::string> notes;                  // for the user, on files that are left out
  std::map<std::string, std::string> index_notes;  // for TreeEdit::notes
};

// Whether the rows of that file pass into the change's files, as --based-on says unless the file is
// only removed.
bool IsRewritten(const Change& change, const Removal& removal);

// Has rules/judge.h judge the files beside `removals`. Fails only if metadata can't be read.
Result<Arrivals> SiftFiles(Table& table, const format::Root& root, const Change& change,
                           std::span<const Removal> removals);

}  // namespace lacuna::publish
