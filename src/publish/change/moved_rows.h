// A name or a folder means the same rows wherever upserts and rewrites have since put them. The
// file that has them by now may have others too, so no command takes it out or leaves it behind
// unasked.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "publish/change/facts.h"
#include "publish/change/sift.h"

namespace lacuna::publish {

// By their names, the files outside `folder` that may have rows of files in it since a rewrite or
// an export. Each comes with the name of the stored file that has it.
Result<std::map<std::string, std::string>> FindHeirsOutside(const format::Root& root,
                                                            format::PageSource& pages,
                                                            rules::Contents& contents,
                                                            const std::string& folder);

// False for a rewrite, which puts back the rows that it read, and so leaves their corrections be.
bool EndsRows(const Change& change);

// Of the files that the term stands for, those whose places files outside it have taken.
Result<std::vector<rules::Replacement>> ReplacementsOutside(const std::string& term,
                                                            rules::Contents& contents);

// Those that take out some file. A correction that is named into a folder does not count, since it
// is not stored in the folder's place.
Result<std::set<std::optional<size_t>>> TermsWithFiles(Table& table, const format::Tree& tree,
                                                       const Change& change, const Terms& terms);

// For the scopes of --replace that have no file left, but whose rows a --remove may take out: the
// term, by the name of each file that has had those rows or their place.
Result<std::map<std::string, size_t>> FindMovedScopes(Table& table, const format::Root& head,
                                                      const Change& change, const Terms& terms);

// Adds a problem if rows that the change's terms stand for would stay in other files, unless it
// allows that.
Status CheckNoMovedRowsStay(Table& table, const format::Root& draft, const Change& change,
                            const Workspace& workspace, Problems& problems);

// For a change that does allow it: the corrections of its scope stand by themselves from now on.
Status ReleaseCorrections(const Change& change, const Terms& terms, rules::Contents& contents);

}  // namespace lacuna::publish
