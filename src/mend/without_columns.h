// The same file without some of its columns.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "base/hash.h"
#include "base/result.h"
#include "format/rows/evaluator.h"
#include "format/seal.h"

namespace lacuna::mend {

// Takes the top-level columns at these places, which must not be all, out of `file` and its
// `facts`. Only their names stay: no chunk, statistics, page index or bloom filter, and nothing
// that Arrow's, pandas' or GeoParquet's entry says of them. The other chunks keep their bytes, and
// are read from the old file, which must outlive the new one. SourceOf then gives `source`, if any.
// Reads no data. A failure leaves both as they were.
Status LeaveOutColumns(const std::set<uint32_t>& places, const std::optional<Digest>& source,
                       format::SealedFile& file, format::FileFacts& facts);

// The new footer lists the names under this key. A sync reads such a file again if one of them
// starts a column again.
inline constexpr const char* kLeftOutKey = "lacuna.left_out";

std::set<std::string> LeftOutOf(const format::Footer& footer);
// That entry's value for a file that is made of these. Empty if it needs none.
std::string LeftOutEntry(std::span<const format::FooterPtr> inputs);

}  // namespace lacuna::mend
