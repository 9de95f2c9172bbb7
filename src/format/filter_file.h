// What a file's entry says of its *filter file*: a sealed file of its own, which is in no table and
// has Bloom filters of some of the file's columns (bloom.h). docs/formats.md has both layouts.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/hash.h"

namespace lacuna::format {

struct FilterFile {
  Digest id;
  uint64_t size = 0;
  uint64_t footer_size = 0;
  uint64_t pieces = 0;               // its row groups
  std::vector<std::string> columns;  // as the other file stores them

  std::string Encode() const;
  // Nothing for bytes that are empty or malformed.
  static std::optional<FilterFile> Decode(std::string_view bytes);
  bool operator==(const FilterFile&) const = default;
};

}  // namespace lacuna::format
