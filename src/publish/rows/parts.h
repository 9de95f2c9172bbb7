// Where each published file's rows are in a merged file. The list is a key-value entry of the
// merged file's footer, and lets a correction take one file out again.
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

namespace lacuna::publish {

inline constexpr const char* kPartsKey = "lacuna.parts";
// The last column of a file whose parts' rows are mixed. No version has it as a column.
inline constexpr const char* kPartColumn = "__lacuna_part";

enum class PartLayout : uint8_t {
  kRowGroups = 1,
  // The rows were sorted together. A part's range is then one of values in kPartColumn.
  kMixed = 2,
};

// A part that was itself merged contains other parts.
struct Part {
  std::string name;
  Digest id;
  uint32_t first_row_group = 0;
  uint32_t row_groups = 0;
};

// Empty if the file is not a merged one.
std::vector<Part> PartsOf(const format::Footer& footer);

// False if `inner` has no row group.
bool Contains(const Part& outer, const Part& inner);
// Whether the part at that place in a file's list has parts of its own.
bool WasMerged(std::span<const Part> parts, size_t place);

bool IsMixed(const format::Footer& footer);
bool HasNoRows(const format::Footer& merged, const Part& part);
// The value for kPartsKey.
std::string EncodeParts(std::span<const Part> parts, PartLayout layout);
// Empty if the footer has no such key.
std::string_view FindKeyValue(const format::Footer& footer, std::string_view key);

// The file's own records of parts that are given by name and id. Fails with kNotFound.
Result<std::vector<Part>> FindParts(const format::Footer& merged, std::span<const Part> named);
// The parts that have a row group left, or never had one, once some row groups are gone.
std::vector<Part> PartsWithout(std::span<const Part> parts, const std::set<uint32_t>& gone);

// For merging these files whole. Each entry's id is the one that it was published under.
format::MergeOptions JoinParts(std::span<const format::FileEntry> files,
                               std::span<const format::FooterPtr> footers);

// For copying one merged file without some of its parts, given by name and id. Fails with
// kNotFound if it has no such part.
Result<format::MergeOptions> LeaveOutParts(const format::Footer& merged,
                                           std::span<const Part> unwanted);

}  // namespace lacuna::publish
