// A merged file outlives its inputs, so it must not carry on the values of a dropped column.
#pragma once

#include <span>

#include "base/result.h"
#include "format/file_entry.h"
#include "format/root.h"
#include "publish/rows/row_editor.h"

namespace lacuna::publish {

// Takes out of `merged`, which was made of `inputs`, the columns that give `root` none of its own.
// The other chunks keep their bytes. If that would be all of them, the file stays as it is, since
// Parquet can't have rows without a column.
Status LeaveOutUnreadColumns(const format::Root& root, std::span<const format::FileEntry> inputs,
                             EditedFile& merged);

}  // namespace lacuna::publish
