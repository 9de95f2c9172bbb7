// An upsert passes over the files of a folder that the table has. But one that a plain publish took
// has replaced no row.
#pragma once

#include <map>
#include <span>
#include <string>

#include "publish/change/change.h"

namespace lacuna::publish {

// Fails as rows_in_doubt if the table has several rows with a key of such a file among `inputs`.
// Otherwise it gives the notes that spare later upserts this search.
Result<std::map<std::string, std::string>> CheckUnapplied(Table& table, const format::Root& draft,
                                                          const Change& upsert,
                                                          std::span<const InputFile> inputs,
                                                          const Workspace& workspace);

}  // namespace lacuna::publish
