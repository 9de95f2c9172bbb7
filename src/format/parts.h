// Where each published file's rows are in a merged file. The list is a key-value entry of the
// merged file's footer.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/hash.h"
#include "format/footer.h"

namespace lacuna::format {

inline constexpr const char* kPartsKey = "lacuna.parts";
// The last column of a file whose parts' rows are mixed. No version has it as a column.
inline constexpr const char* kPartColumn = "__lacuna_part";
// Among the column names of an excerpt, it asks for the list. No outline vouches for that, so only
// a whole footer can supply it.
inline constexpr const char* kPartsListName = "\x01parts";

enum class PartLayout : uint8_t {
  kRowGroups = 1,
  // The rows were sorted together. A part's range is then one of values in kPartColumn.
  kMixed = 2,
};

// A part that was itself merged contains other parts, and is listed just before them.
struct Part {
  std::string name;
  Digest id;
  uint32_t first_row_group = 0;
  uint32_t row_groups = 0;
};

// The value for kPartsKey.
std::string EncodeParts(std::span<const Part> parts, PartLayout layout);
// Whether a compaction gives names of this form.
bool IsMergedName(std::string_view name);

// The rest takes a whole footer, or an excerpt that covers kPartsListName and kPartColumn.

// Empty if the file is not a merged one.
std::vector<Part> PartsOf(const Footer& footer);
bool IsMixed(const Footer& footer);

// For a file that has this name in its table: the name that each row group was published under,
// or, if IsMixed, each value of kPartColumn.
std::vector<std::string> PublishedNames(const std::string& name, const Footer& footer);

}  // namespace lacuna::format
