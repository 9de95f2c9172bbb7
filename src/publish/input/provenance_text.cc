// A provenance as footers and staged lists store it. The fuzzers link this alone.
#include "base/bytes.h"
#include "publish/input/provenance.h"

namespace lacuna::publish {

namespace {

// Beside the role.
constexpr uint8_t kHasLenders = 64;
constexpr uint8_t kCut = 128;

}  // namespace

std::string EncodeProvenance(const Provenance& files) {
  ByteWriter out;
  for (const Ancestor& file : files) {
    out.String(file.name);
    out.Hash(file.id);
    out.U8(static_cast<uint8_t>(file.role) + (file.is_cut ? kCut : 0) +
           (file.lenders.empty() ? 0 : kHasLenders));
    out.String(file.family);
    if (!file.family.empty()) {
      out.U64(file.share.set);
      out.U32(file.share.place);
      out.U32(file.share.count);
      out.U8(file.share.lists_all ? 1 : 0);
    }
    out.Varint(file.place.folders.size());
    for (const rules::Place::Folder& folder : file.place.folders) {
      out.U64(folder.column);
      out.U64(folder.value);
    }
    if (!file.lenders.empty()) out.Varint(file.lenders.size());
    for (const std::string& name : file.lenders) out.String(name);
  }
  return Base64Encode(out.view());
}

Provenance DecodeProvenance(std::string_view text) {
  const std::string bytes = Base64Decode(text).value_or("");
  Provenance files;
  ByteReader in(bytes);
  while (in.ok() && !in.rest().empty()) {
    Ancestor& file = files.emplace_back();
    file.name = in.String();
    file.id = in.Hash();
    const uint8_t role = in.U8();
    file.role = static_cast<Ancestor::Role>(role % kHasLenders);
    file.is_cut = role >= kCut;
    if (file.role > Ancestor::Role::kEarlier) in.Reject();
    file.family = in.String();
    if (!file.family.empty()) file.share = {in.U64(), in.U32(), in.U32(), in.U8() != 0};
    file.place.folders.resize(in.Count(2 * sizeof(uint64_t)));
    for (rules::Place::Folder& folder : file.place.folders) folder = {in.U64(), in.U64(), true};
    for (size_t left = (role & kHasLenders) == 0 ? 0 : in.Count(1); left > 0; --left)
      file.lenders.emplace(in.String());
  }
  return in.ok() ? files : Provenance();
}

}  // namespace lacuna::publish
