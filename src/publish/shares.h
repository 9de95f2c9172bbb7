// Whether a table has all the files among which another table shared out some files' rows. Until it
// has, those inputs are neither there nor new.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>

#include "base/result.h"
#include "publish/contents.h"
#include "publish/head/table.h"
#include "publish/input/staged_file.h"

namespace lacuna::publish {

// Counts the exported ones among a change's files, whether or not the table has them already.
Status CountShares(std::span<const StagedFile> files, Contents& contents);

// A file of a wide rewrite lists only some of its inputs. While the table lacks others of those
// files, only bounds tell what else may have its rows. This notes such files among `arriving`, and
// gives each of `unvouched` that may share rows in that way, with the other file's name.
Result<std::map<const StagedFile*, std::string>> FindUnlistedKin(
    Table& table, const format::Root& root, Contents& contents,
    std::span<const StagedFile* const> arriving, std::span<const StagedFile* const> unvouched,
    const std::set<std::string>& leaving);

}  // namespace lacuna::publish
