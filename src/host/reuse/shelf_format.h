// The shelf as it is saved. docs/node-formats.md gives the layout.
#pragma once

#include <sys/types.h>

#include <cstddef>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/hash.h"

namespace lacuna::host {

struct ShelfEntry {
  uid_t user = 0;
  Digest key;
  std::shared_ptr<const std::string> value;
};

// As many of the first entries as fit in `bytes_max`. Empty if none does.
std::string EncodeShelf(std::span<const ShelfEntry> entries, const Digest& build, size_t bytes_max);
// The entries that this build wrote, up to the first that is damaged.
std::vector<ShelfEntry> DecodeShelf(std::string_view bytes, const Digest& build);

}  // namespace lacuna::host
