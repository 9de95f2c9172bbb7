// SHA-256 of several messages at once. One message is a chain of dependent steps that leaves most
// of a core idle, so sixteen side by side take a third of the time. See journal/fast-herd.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/hash.h"

namespace lacuna {

// More messages than this are no cheaper for each byte, unless their lengths differ.
inline constexpr size_t kHashLanes = 16;

// The same as Sha256() of each. It chooses its instructions by the processor that it runs on.
std::vector<Digest> Sha256Each(std::span<const std::string_view> messages);

// Bytes and their SHA-256. Only hashing them makes one, so a check can rely on it.
class HashedBytes {
 public:
  explicit HashedBytes(std::string bytes) : bytes_(std::move(bytes)), sha256_(Sha256(bytes_)) {}
  static std::vector<HashedBytes> Each(std::vector<std::string> messages);

  const Digest& sha256() const { return sha256_; }
  size_t size() const { return bytes_.size(); }
  std::string Take() && { return std::move(bytes_); }

 private:
  HashedBytes(std::string bytes, const Digest& sha256)
      : bytes_(std::move(bytes)), sha256_(sha256) {}

  std::string bytes_;
  Digest sha256_;
};

}  // namespace lacuna
