// Checks every byte of a sealed file. Damage is reported as kCorrupt.
#pragma once

#include <cstddef>

#include "base/hash.h"
#include "base/result.h"
#include "format/byte_source.h"
#include "format/footer.h"

namespace lacuna::format {

// Reads the footer at the end of `file`, and checks it against `id` and the file's size.
Result<FooterPtr> ReadFooter(const ByteSource& file, const Digest& id);

// ReadFooter, then one pass over the rest in bounded memory. Each thread calls `file.read`.
Result<FooterPtr> CheckFile(const ByteSource& file, const Digest& id, size_t threads_max = 1);

}  // namespace lacuna::format
