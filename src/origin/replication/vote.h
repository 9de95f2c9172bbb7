// Making a sound file out of copies that are each damaged in another place.
#pragma once

#include <array>

#include "origin/store/blob_store.h"

namespace lacuna::origin {

// Fills `out` with the bits that two of the three copies have. Each must be as long as `out`.
Status Vote(const std::array<const File*, 3>& copies, BlobStore::Upload& out);

}  // namespace lacuna::origin
