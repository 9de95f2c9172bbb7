#include "net/column_wire.h"

#include "base/bytes.h"

namespace lacuna::net {

std::optional<std::string> EncodeColumnNames(std::span<const std::string> names) {
  ByteWriter out;
  out.Varint(names.size());
  for (const std::string& name : names) out.String(name);
  std::string text = Base64Encode(out.view());
  if (names.size() > kColumnNamesMax || text.size() > kColumnNamesBytesMax) return std::nullopt;
  return text;
}

std::optional<std::vector<std::string>> DecodeColumnNames(std::string_view text) {
  if (text.size() > kColumnNamesBytesMax) return std::nullopt;
  const std::string bytes = Base64Decode(text).value_or("");
  ByteReader in(bytes);
  std::vector<std::string> names(in.Count());
  for (std::string& name : names) name = in.String();
  if (!in.done() || names.size() > kColumnNamesMax) return std::nullopt;
  return names;
}

}  // namespace lacuna::net
