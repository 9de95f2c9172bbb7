// The values of kFileNameColumn. A file's entry gives them, or else the list of parts in a merged
// file's footer. Where the parts' rows were sorted together, a stored column numbers each row's.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "format/tree/tree.h"
#include "query/scan/scan_shape.h"

namespace lacuna::query {

// Whether the names are in the file's footer, which must then cover format::kPartsListName and
// format::kPartColumn.
bool HasNamesInFooter(const format::FileEntry& file);

// Sets the file's `published_names`, and returns the column of numbers if it has one.
std::optional<uint32_t> FindFileNames(ScanFile& file);

format::Bounds FileNameBounds(const format::TreeNode& node);
// Of each row group. `numbers` is what FindFileNames returned.
std::vector<format::Bounds> FileNameBounds(const ScanFile& file, std::optional<uint32_t> numbers);

// Throws if a number is no part's.
void NameParts(const ScanFile& file, duck::Vector& numbers, duck::Vector& names, duck::idx_t count);

}  // namespace lacuna::query
