// The lists of `publish --stage`. The input is tried as it is, and with its checksums mended.
#include "base/bytes.h"
#include "fuzzer.h"
#include "publish/head/channel.h"
#include "publish/input/staged_file.h"

namespace lacuna::publish {
namespace {

constexpr size_t kMagicBytes = 8;

std::string MendChecksums(std::string_view input) {
  ByteReader in(input);
  ByteWriter out;
  out.Raw(in.Raw(kMagicBytes));
  while (!in.rest().empty()) {
    const uint8_t kind = in.U8();
    const std::string_view payload = in.String();
    in.U64();
    out.U8(kind);
    out.String(payload);
    out.U64(FastHash(payload, kind));
  }
  return out.Take();
}

void Check(std::string_view bytes) {
  const StagedList list = DecodeStagedList(bytes);
  LACUNA_CHECK(list.good_bytes <= bytes.size());
  LACUNA_CHECK(DecodeStagedList(bytes.substr(0, list.good_bytes)).files.size() ==
               list.files.size());
}

void CheckChannel(std::string_view value) {
  format::Root root{.properties = {{ChannelProperty("a"), std::string(value)}}};
  const Channel channel = FindChannel(root, "a");
  root.properties[ChannelProperty("a")] = channel.Encode();
  LACUNA_CHECK(FindChannel(root, "a") == channel);
}

}  // namespace
}  // namespace lacuna::publish

void lacuna::Fuzz(std::string_view input) {
  publish::Check(input);
  publish::CheckChannel(input);
  publish::Check(publish::MendChecksums(input));
}
