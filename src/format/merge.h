// Merging sealed files without decoding them: every offset moves and no chunk's hash does.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <string>
#include <utility>

#include "base/hash.h"
#include "base/result.h"
#include "format/footer.h"

namespace lacuna::format {

// Files can be merged if their keys are equal: they have the same Parquet schema and types.
Digest MergeKey(const Footer& footer);

struct MergeOptions {
  std::set<std::pair<size_t, uint32_t>> omitted;  // {input, row group} to leave out
  std::map<std::string, std::string> key_values;  // added, in place of any with the same key
};

// Returns the sealed footer of the merged file, which needs no data to compute. That file is
// kParquetMagic, then every chunk that is not omitted, by input and index with nothing between,
// then the footer's bytes(). Page indexes and bloom filters are left out. Pass the file through
// CheckFile once it is written. Fails with kInvalid if there is no input or the keys differ.
Result<FooterPtr> MergeFooters(std::span<const FooterPtr> inputs, const MergeOptions& options = {});

}  // namespace lacuna::format
