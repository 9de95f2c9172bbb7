// How a table takes the files of an export, which may have rows that it knows by other bytes. Each
// lists the files that its rows came from: see input/provenance.h.
#pragma once

#include <set>
#include <span>
#include <string>

#include "base/result.h"
#include "publish/head/table.h"
#include "publish/input/staged_file.h"
#include "rules/record/contents.h"

namespace lacuna::publish {

// The file's ancestors, with their names and places as this table would have them.
Provenance AncestorsOf(const StagedFile& file);

// What the table has recorded of the ancestors of a file whose own bytes it does not know.
// `leaving` are the names that the command takes out.
Result<rules::Twin> FindAncestors(Table& table, const format::Tree& tree, rules::Contents& contents,
                                  const std::set<std::string>& leaving, const StagedFile& file);

// Notes which outputs of another table's rewrites have come. Gives the families that are whole.
Result<std::set<std::string>> CountFamilies(rules::Contents& contents,
                                            std::span<const StagedFile> files);

// The table takes the files, and so has the rows of their ancestors.
Status AdoptAncestors(rules::Contents& contents, std::span<const StagedFile* const> taken);

// Whether the names of two equal files give other folder values. The table that one was exported
// from may have dropped the column which tells them apart.
bool LieInOtherPartitions(const std::string& one, const std::string& other);

}  // namespace lacuna::publish
