// Publishing a folder again without reading the files that the table already has.
#pragma once

#include <span>

#include "base/result.h"
#include "publish/change/change.h"
#include "publish/head/table.h"
#include "publish/input/local_state.h"
#include "publish/input/stage.h"

namespace lacuna::publish {

// By name, those of `inputs` that are as `memory` knows them, and that `change` would leave out of
// `root`. `change` must be one that only adds and removes files. A file whose copies are lost is
// not among them, so that publishing it again mends the table.
Result<StagedByName> FindHeldFiles(Table& table, const format::Root& root, const Change& change,
                                   const rules::Intent& intent, std::span<const InputFile> inputs,
                                   const FolderMemory& memory);

}  // namespace lacuna::publish
