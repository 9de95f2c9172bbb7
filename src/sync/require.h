// Decoders of a source's metadata throw, and CatchBadMetadata (snapshot.h) names the object.
#pragma once

#include <stdexcept>

namespace lacuna::sync {

inline void Require(bool sound, const char* otherwise) {
  if (!sound) throw std::runtime_error(otherwise);
}

}  // namespace lacuna::sync
