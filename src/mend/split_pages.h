// BYTE_STREAM_SPLIT under zstd, for floats whose low bytes are noise. Only the streams that shrink
// much are compressed, so a reader merely copies the rest. See journal/encodings-by-seconds.md.
#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>

struct ZSTD_CCtx_s;

namespace lacuna::mend {

// Not thread-safe.
class Splitter {
 public:
  Splitter();

  // The stored bytes of a page with these levels and plain values: a frame of zstd for the levels,
  // and one for each stream. Valid until the next call.
  const std::string& Pack(std::string_view levels, std::string_view values, size_t value_bytes);

 private:
  void AppendFrame(std::string_view bytes);

  std::unique_ptr<ZSTD_CCtx_s, size_t (*)(ZSTD_CCtx_s*)> context_;
  std::string streams_;
  std::string page_;
};

}  // namespace lacuna::mend
