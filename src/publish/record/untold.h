// An *untold* file is a merged one that lists no parts, as 0.2.0's export could write. No record
// ties it to its originals, so its values are asked. They can only cause a refusal.
#pragma once

#include <functional>
#include <map>
#include <span>
#include <string>

#include "base/result.h"
#include "publish/head/table.h"
#include "publish/input/staged_file.h"
#include "rules/record/contents.h"

namespace lacuna::publish {

// Whether a condition holds for some row of one of a version's files.
using RowFinder =
    std::function<Result<bool>(const format::Root&, const format::FileEntry&, const std::string&)>;

// Notes those of a commit's new files that are untold.
Status NoteUntold(std::span<const StagedFile* const> files, rules::Contents& contents);

// Those of a commit's new files whose rows may all be in an untold file, with its name. Without
// times most files lie within its bounds, so they count only if together they could fill it, or if
// `has_row` is empty or finds their least and greatest values there.
Result<std::map<const StagedFile*, std::string>> FindUntoldHolders(
    Table& table, const format::Root& root, rules::Contents& contents,
    std::span<const StagedFile* const> files, const RowFinder& has_row);

}  // namespace lacuna::publish
