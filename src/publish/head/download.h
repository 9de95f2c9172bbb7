#pragma once

#include "base/file.h"
#include "base/result.h"
#include "format/footer.h"
#include "publish/head/table.h"

namespace lacuna::publish {

// Writes a sealed file to `out`, which must be empty, and checks every byte of it.
Status Download(Table& table, const format::FooterPtr& footer, File& out);
// Only checks every byte. It writes to `temp_dir` only if some copy is damaged between its chunks.
Status CheckEveryByte(Table& table, const format::FooterPtr& footer, const Path& temp_dir);

}  // namespace lacuna::publish
