// Merging sealed files without decoding them: every offset moves and no chunk's hash does.
#pragma once

#include <span>

#include "base/hash.h"
#include "base/result.h"
#include "format/footer.h"

namespace lacuna::format {

// Files can be merged if their keys are equal: they have the same Parquet schema and types.
Digest MergeKey(const Footer& footer);

// Returns the sealed footer of the merged file, which needs no data to compute. That file is
// kParquetMagic, then every chunk of each input in order of index with nothing between, then the
// footer's bytes(). Page indexes and bloom filters are left out. Pass the file through a
// FileChecker as it is written. Fails with kInvalid if there is no input or the keys differ.
Result<FooterPtr> MergeFooters(std::span<const FooterPtr> inputs);

}  // namespace lacuna::format
