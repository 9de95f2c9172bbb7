// The frames of docs/host-api.md. Header-only, since the thin client uses them without the host.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"

namespace lacuna::host {

inline constexpr std::string_view kFramesType = "application/vnd.lacuna.frames.v1";

enum class FrameKind : char {
  // Requests.
  kRequest = 'Q',
  kTable = 'T',
  kParams = 'A',
  // Replies.
  kProgress = 'P',
  kHead = 'H',
  kData = 'D',
  kChutes = 'C',
  kEnd = 'E',
  kFailure = 'X',
};

struct Frame {
  FrameKind kind;
  std::string_view payload;
};

inline std::string FrameHead(FrameKind kind, uint32_t payload_bytes) {
  ByteWriter head;
  head.U8(static_cast<uint8_t>(kind));
  head.U32(payload_bytes);
  return head.Take();
}

// Removes the first frame from `bytes`, if the whole of it is there.
inline std::optional<Frame> TakeFrame(std::string_view& bytes) {
  ByteReader reader(bytes);
  const auto kind = static_cast<FrameKind>(reader.U8());
  const std::string_view payload = reader.Raw(reader.U32());
  if (!reader.ok()) return std::nullopt;
  bytes = reader.rest();
  return Frame{kind, payload};
}

}  // namespace lacuna::host
