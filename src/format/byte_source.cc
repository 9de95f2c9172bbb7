#include "format/byte_source.h"

#include <algorithm>

namespace lacuna::format {
namespace {

// Small enough to stay in a core's cache while it is hashed twice.
constexpr uint64_t kPieceBytes = uint64_t{256} << 10U;

}  // namespace

Result<std::string> ByteSource::ReadString(uint64_t offset, size_t length) const {
  LACUNA_CHECK(offset <= size && length <= size - offset);
  std::string bytes(length, '\0');
  LACUNA_TRY(read(offset, bytes));
  return bytes;
}

Status ByteSource::Stream(uint64_t length,
                          const std::function<Status(std::string_view)>& consume) const {
  LACUNA_CHECK(length <= size);
  std::string piece;
  for (uint64_t offset = 0; offset < length; offset += piece.size()) {
    piece.resize(std::min(kPieceBytes, length - offset));
    LACUNA_TRY(read(offset, piece));
    LACUNA_TRY(consume(piece));
  }
  return {};
}

ByteSource ByteSource::Slice(uint64_t offset, uint64_t length) const {
  return {length, [this, offset](uint64_t at, std::span<char> buffer) {
            return read(offset + at, buffer);
          }};
}

ByteSource ByteSource::Of(std::string_view bytes) {
  return {bytes.size(), [bytes](uint64_t offset, std::span<char> buffer) -> Status {
            LACUNA_CHECK(bytes.copy(buffer.data(), buffer.size(), offset) == buffer.size());
            return {};
          }};
}

Result<ByteSource> ByteSource::Of(const File& file) {
  LACUNA_ASSIGN(const FileInfo info, file.Stat());
  return ByteSource{info.size, [&file](uint64_t offset, std::span<char> buffer) {
                      return file.Read(offset, buffer);
                    }};
}

}  // namespace lacuna::format
