// `lacuna check`: finding published files that may hold misread or doubled values.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "publish/head/table.h"
#include "publish/workspace.h"

namespace lacuna::publish {

// A reason to doubt what a file or a column gives.
struct Suspicion {
  std::string reason;  // short and stable, in snake_case
  std::string column;  // empty unless it concerns one
  std::string what;    // a clause that says what may be wrong
  std::string mend;    // a clause that says what to do
};

// A reason that does not apply if a source's own schema gives the table its columns.
inline constexpr const char* kRenamedColumn = "renamed_column";

struct Finding {
  std::string file;  // empty if it concerns the whole table
  Suspicion suspicion;
};

// Checks the columns of `snapshot`, and `files`, which are some of its own. It reads their footers,
// the few chunks that decide a matter, and the pages of earlier versions that replaced files. It
// changes nothing.
Result<std::vector<Finding>> Check(Table& table, const Snapshot& snapshot,
                                   std::span<const format::FileEntry> files,
                                   const Workspace& workspace);

// What Check() can't tell of that version, each as a clause that follows "could not tell". It is
// empty unless an earlier release has published to the table.
Result<std::vector<std::string>> ListUnchecked(Table& table, const format::Root& root);

}  // namespace lacuna::publish
