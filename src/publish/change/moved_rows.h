// A name or a folder means the same rows wherever upserts and rewrites have since put them. The
// file that has them by now may have others too, so no command takes it out or leaves it behind
// unasked.
#pragma once

#include <map>
#include <set>
#include <string>

#include "publish/change/facts.h"
#include "publish/change/sift.h"

namespace lacuna::publish {

// By their names, the files outside `folder` that may have rows of files in it, other than those of
// `ignored`, since a rewrite or an export. Each comes with the name of the stored file that has it.
Result<std::map<std::string, std::string>> FindHeirsOutside(
    const format::Root& root, format::PageSource& pages, rules::Contents& contents,
    const std::string& folder, const std::set<rules::Published>& ignored = {});

// Adds a problem if rows that the change's terms stand for would stay in other files, unless it
// allows that.
Status CheckNoMovedRowsStay(Table& table, const format::Root& draft, const Change& change,
                            Problems& problems);

// For a change that does allow it: the corrections of its scope stand by themselves from now on.
Status ReleaseCorrections(const Change& change, const Terms& terms, rules::Contents& contents);

// The files that take the place of a correction stand for the rows that it corrected.
Status PassOnCorrections(const Change& change, std::span<const Removal> removals,
                         const Terms& terms, const Arrivals& arrivals, rules::Contents& contents);

}  // namespace lacuna::publish
