// Which of a change's files a version lacks.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/result.h"
#include "publish/change.h"

namespace lacuna::publish {

// A file that is found in a folder, and left out since --remove or --delete-where took its rows.
struct TakenOut {
  const StagedFile* file = nullptr;
  bool was_deleted = false;
  uint64_t left_at = 0;  // As Contents::LeftAt, if the change removes anything.
};

struct Arrivals {
  std::vector<const StagedFile*> files;  // the new ones, in the change's order
  std::set<std::string> present;         // names under which the version has those very files
  std::vector<TakenOut> taken_out;
  std::vector<std::pair<const StagedFile*, Error>> refused;
  std::vector<std::string> notes;                  // for the user, on files that are doubles
  std::map<std::string, std::string> index_notes;  // for TreeEdit::notes
};

// Judges the files as if `removals` had been applied. A file is left out if the version has it
// under its own name or has its rows under any other, as contents.h tells, or if the user took that
// very file out. Where that is in doubt, it is refused. Fails only if metadata can't be read.
Result<Arrivals> SiftFiles(Table& table, const format::Root& root, const Change& change,
                           std::span<const Removal> removals);

}  // namespace lacuna::publish
