// The first bytes of roots and pages: four letters, then the format's number.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/bytes.h"
#include "base/hash.h"
#include "base/result.h"

namespace lacuna::format {

struct Magic {
  std::string_view letters;
  uint8_t version;        // the newest; all before it are read too
  std::string_view noun;  // for messages

  void Write(ByteWriter& out, uint8_t as_version = 1) const;
  // These give kCorrupt. Read returns the format's number.
  Result<uint8_t> Read(ByteReader& in) const;
  Status CheckHash(std::string_view bytes, const Digest& id) const;
  [[nodiscard]] Error Malformed() const;
};

}  // namespace lacuna::format
