// Putting one sealed file on the origins.
#pragma once

#include <cstdint>

#include "base/result.h"
#include "format/byte_source.h"
#include "format/footer.h"
#include "publish/head/table.h"
#include "publish/input/spreader.h"

namespace lacuna::publish {

// Uploads the sealed file that `footer` makes of `data`, unless the origins have it.
Status Upload(Table& table, const format::ByteSource& data, const format::Footer& footer);
// The same, without asking whether they have it.
Status UploadNew(Table& table, const format::ByteSource& data, const format::Footer& footer);

// The same, with what followers want first. It tells `spreader` of the file's front, but not of its
// end. `total_bytes` are those of all the command's files.
Status UploadForFollowers(Table& table, const format::ByteSource& data,
                          const format::Footer& footer, Spreader& spreader, uint64_t total_bytes);

}  // namespace lacuna::publish
