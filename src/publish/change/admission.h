// The columns that a table has once a change's files are in it. Whatever needs those columns before
// the commit gets them here, so that it reads the files as the commit does.
#pragma once

#include <vector>

#include "publish/change/change.h"

namespace lacuna::publish {

// Gives those columns to `root`, which `schema` edits, and returns the entries of `files`. A file
// that does not suit them goes into `problems` instead.
Result<std::vector<format::FileEntry>> AdmitFiles(Table& table, format::Root& root,
                                                  SchemaChange& schema, const Change& change,
                                                  std::vector<const StagedFile*> files,
                                                  const StayingFiles& staying, Problems& problems);

}  // namespace lacuna::publish
