// SHA-256 names and admits bytes; XXH3 checks them again on every read.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <cstring>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

struct evp_md_ctx_st;
struct XXH3_state_s;

namespace lacuna {

struct Digest {
  static constexpr size_t kSize = 32;

  std::array<uint8_t, kSize> bytes{};

  // Exactly 64 lower-case hex digits, or exactly 32 raw bytes.
  static std::optional<Digest> FromHex(std::string_view hex);
  static std::optional<Digest> FromBytes(std::string_view raw);

  std::string Hex() const;
  std::string_view view() const { return {reinterpret_cast<const char*>(bytes.data()), kSize}; }
  // The first eight bytes, which are as uniform as the whole.
  uint64_t Prefix() const {
    uint64_t prefix = 0;
    std::memcpy(&prefix, bytes.data(), sizeof prefix);
    return prefix;
  }

  auto operator<=>(const Digest&) const = default;
};

Digest Sha256(std::string_view bytes);
uint64_t FastHash(std::string_view bytes, uint64_t seed = 0);

class Sha256Stream {
 public:
  Sha256Stream();
  void Update(std::string_view bytes);
  // Returns the digest and starts afresh.
  Digest Finish();

 private:
  std::unique_ptr<evp_md_ctx_st, void (*)(evp_md_ctx_st*)> context_;
};

// FastHash, with seed 0, of bytes that come in pieces.
class FastHashStream {
 public:
  FastHashStream();
  void Update(std::string_view bytes);
  // Returns the hash and starts afresh.
  uint64_t Finish();

 private:
  std::unique_ptr<XXH3_state_s, void (*)(XXH3_state_s*)> state_;
};

// Bytes from the system's secure generator.
std::string RandomBytes(size_t count);

}  // namespace lacuna

template <>
struct std::hash<lacuna::Digest> {
  size_t operator()(const lacuna::Digest& digest) const noexcept { return digest.Prefix(); }
};
