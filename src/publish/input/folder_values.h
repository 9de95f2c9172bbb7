// Which `column=value` folders give values to a user's file.
#pragma once

#include <vector>

#include "base/result.h"
#include "format/root.h"
#include "publish/input/input_files.h"
#include "publish/input/staged_file.h"

namespace lacuna::publish {

struct InputFolders {
  std::vector<format::PartitionValue> values;  // outermost first
  Path base;                                   // the folder at which the file's name starts
  Path unused;  // the nearest such folder above the file's name whose value goes nowhere, if any
};

// The folders in the file's name count, and those above it for the columns that `root` has or
// awaits. For one of the `first_files`, so do those just above its name, and dates further up.
// Fails with kInvalid (bad_partition) on a folder that can't be read, or if nothing tells whether a
// first file's folder is the table's, and the file is named or `makes_table`.
Result<InputFolders> FolderValuesOf(const InputFile& input, const FileSchema& schema,
                                    const format::Root& root, bool first_files = false);

}  // namespace lacuna::publish
