// Editing the list of a merged file's parts (format/parts.h), which lets a correction take one file
// out again.
#pragma once

#include <cstdint>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/hash.h"
#include "base/result.h"
#include "format/file_entry.h"
#include "format/merge.h"
#include "format/parts.h"

namespace lacuna::publish {

using format::EncodeParts;
using format::FindKeyValue;
using format::IsMergedName;
using format::IsMixed;
using format::kPartColumn;
using format::kPartsKey;
using format::Part;
using format::PartLayout;
using format::PartsOf;

// False if `inner` has no row group.
bool Contains(const Part& outer, const Part& inner);
// Whether the part at that place in a file's list has parts of its own.
bool WasMerged(std::span<const Part> parts, size_t place);

bool HasNoRows(const format::Footer& merged, const Part& part);

// The file's own records of parts that are given by name and id. Fails with kNotFound.
Result<std::vector<Part>> FindParts(const format::Footer& merged, std::span<const Part> named);
// The parts that have a row group left, or never had one, once some row groups are gone.
std::vector<Part> PartsWithout(std::span<const Part> parts, const std::set<uint32_t>& gone);

// For merging these files whole, with all the metadata that they agree on. Each entry's id is the
// one that it was published under.
format::MergeOptions JoinParts(std::span<const format::FileEntry> files,
                               std::span<const format::FooterPtr> footers);

// For copying one merged file without some of its parts, given by name and id. Fails with
// kNotFound if it has no such part.
Result<format::MergeOptions> LeaveOutParts(const format::Footer& merged,
                                           std::span<const Part> unwanted);

}  // namespace lacuna::publish
