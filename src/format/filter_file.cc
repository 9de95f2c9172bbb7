#include "format/filter_file.h"

#include <algorithm>

#include "base/bytes.h"
#include "format/footer.h"

namespace lacuna::format {

std::string FilterFile::Encode() const {
  ByteWriter out;
  out.Hash(id);
  for (const uint64_t number : {size, footer_size, pieces, columns.size()}) out.Varint(number);
  for (const std::string& column : columns) out.String(column);
  return out.Take();
}

std::optional<FilterFile> FilterFile::Decode(std::string_view bytes) {
  if (bytes.empty()) return std::nullopt;
  ByteReader in(bytes);
  FilterFile file{in.Hash(), in.Varint(), in.Varint(), in.Varint()};
  file.columns.resize(in.Count());
  for (std::string& column : file.columns) column = in.String();
  if (!in.done() || file.footer_size > std::min(file.size, kFooterBytesMax) || file.pieces == 0 ||
      file.pieces > file.footer_size || file.columns.empty()) {
    return std::nullopt;
  }
  return file;
}

}  // namespace lacuna::format
