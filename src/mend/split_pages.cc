#include "mend/split_pages.h"

#define ZSTD_STATIC_LINKING_ONLY  // for the name of one parameter
#include <zstd.h>

#include "base/result.h"
#include "mend/costs.h"

namespace lacuna::mend {
namespace {

enum class Effort : uint8_t { kCopy, kCodes, kMatches };

template <size_t Width>
void Split(std::string_view values, char* __restrict streams) {
  const size_t count = values.size() / Width;
  for (size_t byte = 0; byte < Width; ++byte) {
    for (size_t i = 0; i < count; ++i) streams[(byte * count) + i] = values[(i * Width) + byte];
  }
}

}  // namespace

Splitter::Splitter() : context_(ZSTD_createCCtx(), ZSTD_freeCCtx) { LACUNA_CHECK(context_); }

const std::string& Splitter::Pack(std::string_view levels, std::string_view values,
                                  size_t value_bytes) {
  LACUNA_CHECK(value_bytes == sizeof(float) || value_bytes == sizeof(double));
  const size_t count = values.size() / value_bytes;
  streams_.resize(values.size());
  const auto split = value_bytes == sizeof(float) ? Split<sizeof(float)> : Split<sizeof(double)>;
  split(values, streams_.data());
  page_.clear();
  AppendFrame(levels);
  for (size_t byte = 0; byte < value_bytes; ++byte) {
    AppendFrame(std::string_view(streams_).substr(byte * count, count));
  }
  return page_;
}

void Splitter::AppendFrame(std::string_view bytes) {
  if (bytes.empty()) return;
  const size_t start = page_.size();
  page_.resize(start + ZSTD_compressBound(bytes.size()));
  const auto compress = [&](Effort effort) {
    // The lowest level looks for no matches.
    ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_compressionLevel,
                           effort == Effort::kMatches ? 1 : ZSTD_minCLevel());
    ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_literalCompressionMode,
                           effort == Effort::kCopy ? ZSTD_ps_disable : ZSTD_ps_enable);
    const size_t size = ZSTD_compress2(context_.get(), &page_[start], page_.size() - start,
                                       bytes.data(), bytes.size());
    if (ZSTD_isError(size) != 0) throw std::bad_alloc();  // It has all the room that it can need.
    return size;
  };
  size_t size = compress(Effort::kMatches);
  if ((size * kFetchPicos) + (bytes.size() * kZstdPicos) <= bytes.size() * kFetchPicos) {
    // Among a few symbols, short matches come by chance. They save nothing, and are slow to decode.
    const size_t coded = compress(Effort::kCodes);
    size = coded <= size + (size / 8) ? coded : compress(Effort::kMatches);
  } else if (size < bytes.size()) {
    size = compress(Effort::kCopy);
  }
  page_.resize(start + size);
}

}  // namespace lacuna::mend
