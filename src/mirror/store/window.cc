#include "mirror/store/window.h"

#include <charconv>
#include <format>

#include "base/bytes.h"
#include "format/token.h"

namespace lacuna::mirror {

std::string SegmentName::ToString() const {
  return std::format("{}.{:016x}.segment", table, number);
}

std::optional<SegmentName> SegmentName::Parse(std::string_view text) {
  const size_t dot = text.find('.');
  if (dot == std::string_view::npos) return std::nullopt;
  SegmentName name{std::string(text.substr(0, dot))};
  const std::string digits(text.substr(dot + 1));
  std::from_chars(digits.data(), digits.data() + digits.size(), name.number, 16);
  if (name.ToString() != text || !format::CheckTableName(name.table).ok()) return std::nullopt;
  return name;
}

std::string Window::EncodeSegment(uint64_t segment) {
  ByteWriter out;
  out.U64(segment);
  return out.Take();
}

std::string Window::Encode(const Digest& id) const {
  ByteWriter out;
  out.Raw(EncodeSegment(segment));
  out.Varint(offset);
  out.U64(FastHash(out.view(), id.Prefix()));
  return out.Take();
}

std::optional<Window> Window::Decode(std::string_view bytes, const Digest& id) {
  ByteReader in(bytes);
  const Window window{.segment = in.U64(), .offset = in.Varint()};
  if (!in.ok() || window.Encode(id) != bytes) return std::nullopt;
  return window;
}

}  // namespace lacuna::mirror
