#include "origin/store/stub.h"

#include "base/bytes.h"

namespace lacuna::origin {
namespace {

constexpr std::string_view kMagic = "LSB1";

}  // namespace

std::string EncodeStubHead(const Digest& file, const Stub& stub) {
  ByteWriter head;
  head.Raw(kMagic);
  head.String(stub.object.url);
  head.String(stub.object.loan);
  head.Varint(stub.size);
  head.String(stub.tag);
  head.U8(stub.checked ? 1 : 0);
  head.U64(FastHash(head.view(), file.Prefix()));
  return head.Take();
}

Result<Stub> DecodeStubHead(const Digest& file, std::string_view& bytes) {
  ByteReader reader(bytes.substr(0, kStubHeadBytesMax));
  const size_t given = reader.rest().size();
  if (reader.Raw(kMagic.size()) != kMagic) reader.Reject();
  Stub stub;
  stub.object.url = reader.String();
  stub.object.loan = reader.String();
  stub.size = reader.Varint();
  stub.tag = reader.String();
  stub.checked = reader.U8() != 0;
  const uint64_t hash = FastHash(bytes.substr(0, given - reader.rest().size()), file.Prefix());
  if (reader.U64() != hash || !reader.ok()) {
    return Fail(Code::kCorrupt, Reason::kHashMismatch, "the stub of file {} is damaged",
                file.Hex());
  }
  bytes.remove_prefix(given - reader.rest().size());
  return stub;
}

}  // namespace lacuna::origin
