// Random access to the bytes of one file, wherever they are.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>

#include "base/file.h"
#include "base/result.h"

namespace lacuna::format {

struct ByteSource {
  uint64_t size = 0;
  // Fills all of `buffer` or fails. It is never asked for bytes past `size`.
  std::function<Status(uint64_t offset, std::span<char> buffer)> read;

  Result<std::string> ReadString(uint64_t offset, size_t length) const;
  // Passes the first `length` bytes to `consume`, in order and in pieces of bounded size.
  Status Stream(uint64_t length, const std::function<Status(std::string_view)>& consume) const;
  // A part of this source, which must outlive it.
  ByteSource Slice(uint64_t offset, uint64_t length) const;

  // What these are given must outlive the source.
  static ByteSource Of(std::string_view bytes);
  static Result<ByteSource> Of(const File& file);
};

}  // namespace lacuna::format
