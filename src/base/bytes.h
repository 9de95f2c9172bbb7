// The building blocks of our binary formats: little-endian integers, varints and counted strings.
// Bytes are held in std::string and passed as std::string_view.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>

#include "base/hash.h"

namespace lacuna {

static_assert(std::endian::native == std::endian::little);

class ByteWriter {
 public:
  void U8(uint8_t value) { Fixed(value); }
  void U16(uint16_t value) { Fixed(value); }
  void U32(uint32_t value) { Fixed(value); }
  void U64(uint64_t value) { Fixed(value); }
  void Varint(uint64_t value) {
    for (; value >= 0x80; value >>= 7U) U8(static_cast<uint8_t>(value | 0x80U));
    U8(static_cast<uint8_t>(value));
  }
  void Raw(std::string_view bytes) { bytes_.append(bytes); }
  // A varint length, then the bytes.
  void String(std::string_view bytes) {
    Varint(bytes.size());
    Raw(bytes);
  }
  void Hash(const Digest& digest) { Raw(digest.view()); }

  size_t size() const { return bytes_.size(); }
  std::string_view view() const { return bytes_; }
  std::string Take() { return std::move(bytes_); }

 private:
  template <typename T>
  void Fixed(T value) {
    bytes_.append(reinterpret_cast<const char*>(&value), sizeof value);
  }

  std::string bytes_;
};

// Reads untrusted bytes. After a read past the end, every read gives zero or nothing and ok() is
// false, so a parser checks once, at its end. Views point into the input.
class ByteReader {
 public:
  explicit ByteReader(std::string_view bytes) : rest_(bytes) {}

  uint8_t U8() { return Fixed<uint8_t>(); }
  uint16_t U16() { return Fixed<uint16_t>(); }
  uint32_t U32() { return Fixed<uint32_t>(); }
  uint64_t U64() { return Fixed<uint64_t>(); }
  uint64_t Varint() {
    uint64_t value = 0;
    for (unsigned shift = 0; shift < 64; shift += 7) {
      const uint64_t byte = U8();
      value |= (byte & 0x7fU) << shift;
      if (byte < 0x80) return ok_ ? value : 0;
    }
    Reject();
    return 0;
  }
  // A varint count of items that take at least `item_bytes_min` each, so it is safe to reserve.
  size_t Count(size_t item_bytes_min = 1) {
    const uint64_t count = Varint();
    if (count > rest_.size() / item_bytes_min) Reject();
    return ok_ ? count : 0;
  }
  std::string_view Raw(size_t count) {
    if (count > rest_.size()) Reject();
    const std::string_view bytes = rest_.substr(0, count);
    rest_.remove_prefix(bytes.size());
    return bytes;
  }
  std::string_view String() { return Raw(Varint()); }
  Digest Hash() { return Fixed<Digest>(); }

  // Marks the input as malformed.
  void Reject() {
    ok_ = false;
    rest_ = {};
  }
  bool ok() const { return ok_; }
  // Whether the input was read exactly to its end.
  bool done() const { return ok_ && rest_.empty(); }
  std::string_view rest() const { return rest_; }

 private:
  template <typename T>
  T Fixed() {
    T value{};
    const std::string_view bytes = Raw(sizeof value);
    if (ok_) std::memcpy(&value, bytes.data(), bytes.size());
    return value;
  }

  std::string_view rest_;
  bool ok_ = true;
};

// Lower-case hex and padded base64. The decoders accept nothing else.
std::string HexEncode(std::string_view bytes);
std::optional<std::string> HexDecode(std::string_view hex);
std::string Base64Encode(std::string_view bytes);
std::optional<std::string> Base64Decode(std::string_view text);

}  // namespace lacuna
