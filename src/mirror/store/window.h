// Where a small file lies in a segment. docs/node-formats.md gives the layout.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/hash.h"

namespace lacuna::mirror {

// No larger file has a window. This is part of the stored format.
inline constexpr uint64_t kWindowBytesMax = uint64_t{1} << 20U;

// A segment is one file in the mirror's folder with many small files of one table laid end to end.
struct SegmentName {
  std::string table;
  uint64_t number = 0;

  // Its name in the mirror's folder, such as "ticks.00c0ffee00c0ffee.segment".
  std::string ToString() const;
  static std::optional<SegmentName> Parse(std::string_view text);
  auto operator<=>(const SegmentName&) const = default;
};

// A range of a segment that holds what the file's own sparse file would. It is as long as that
// file, rounded up to whole blocks, so that no two files share a block. It is never given to
// another file.
struct Window {
  uint64_t segment = 0;
  uint64_t offset = 0;

  // With a checksum that is tied to the file's id, since writes to a wrong window would damage
  // another file. It begins with EncodeSegment().
  std::string Encode(const Digest& id) const;
  static std::optional<Window> Decode(std::string_view bytes, const Digest& id);
  static std::string EncodeSegment(uint64_t segment);
  bool operator==(const Window&) const = default;
};

}  // namespace lacuna::mirror
