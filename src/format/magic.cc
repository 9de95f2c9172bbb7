#include "format/magic.h"

#include "base/format_tag.h"

namespace lacuna::format {

void Magic::Write(ByteWriter& out, uint8_t as_version) const {
  out.Raw(letters);
  out.U8(as_version);
}

Result<uint8_t> Magic::Read(ByteReader& in) const {
  if (in.Raw(letters.size()) != letters) return Malformed();
  const uint8_t found = in.U8();
  if (found >= 1 && found <= version) return found;
  return UnknownFormat(Code::kCorrupt, std::format("the {}", noun), std::to_string(found),
                       std::to_string(version));
}

Status Magic::CheckHash(std::string_view bytes, const Digest& id) const {
  if (Sha256(bytes) == id) return {};
  return Fail(Code::kCorrupt, Reason::kHashMismatch, "{} {} does not match its hash", noun,
              id.Hex());
}

Error Magic::Malformed() const {
  return Fail(Code::kCorrupt, Reason::kBadMetadata, "the bytes are not a well-formed {}", noun);
}

}  // namespace lacuna::format
