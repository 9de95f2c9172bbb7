#include "host/reuse/shelf_format.h"

#include "base/bytes.h"

namespace lacuna::host {
namespace {

constexpr std::string_view kMagic = "LSH1";
// The user, the key, the longest length and the checksum.
constexpr size_t kFrameBytesMax = 4 + Digest::kSize + 10 + 8;

}  // namespace

std::string EncodeShelf(std::span<const ShelfEntry> entries, const Digest& build,
                        size_t bytes_max) {
  ByteWriter out;
  out.Raw(kMagic);
  out.Hash(build);
  const size_t header_bytes = out.size();
  for (const auto& [user, key, value] : entries) {
    const size_t start = out.size();
    if (start + kFrameBytesMax + value->size() > bytes_max) break;
    out.U32(user);
    out.Hash(key);
    out.String(*value);
    // Seeded, since a crash may leave another build's entries behind this one's header.
    out.U64(FastHash(out.view().substr(start), build.Prefix()));
  }
  return out.size() > header_bytes ? out.Take() : std::string();
}

std::vector<ShelfEntry> DecodeShelf(std::string_view bytes, const Digest& build) {
  std::vector<ShelfEntry> entries;
  ByteReader in(bytes);
  if (in.Raw(kMagic.size()) != kMagic || in.Hash() != build) return entries;
  while (!in.rest().empty()) {
    const std::string_view start = in.rest();
    const uid_t user = in.U32();
    const Digest key = in.Hash();
    const std::string_view value = in.String();
    const std::string_view entry = start.substr(0, start.size() - in.rest().size());
    if (in.U64() != FastHash(entry, build.Prefix()) || !in.ok()) break;
    entries.push_back({user, key, std::make_shared<const std::string>(value)});
  }
  return entries;
}

}  // namespace lacuna::host
