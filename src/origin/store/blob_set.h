#pragma once

#include <cstddef>
#include <unordered_set>

#include "net/wire.h"

namespace lacuna::origin {

using net::BlobId;
using net::BlobKind;

struct BlobHash {
  size_t operator()(const BlobId& blob) const noexcept { return blob.digest.Prefix(); }
};
using BlobSet = std::unordered_set<BlobId, BlobHash>;

}  // namespace lacuna::origin
