#include "mend/split_pages.h"

#include <zstd.h>

#include "base/result.h"
#include "mend/costs.h"

namespace lacuna::mend {
namespace {

template <size_t Width>
void Split(const char* __restrict values, size_t count, char* __restrict streams) {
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
  split(values.data(), count, streams_.data());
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
  const auto compress = [&](int level) {
    const size_t size = ZSTD_compressCCtx(context_.get(), &page_[start], page_.size() - start,
                                          bytes.data(), bytes.size(), level);
    if (ZSTD_isError(size) != 0) throw std::bad_alloc();  // It has all the room that it can need.
    return size;
  };
  size_t size = compress(1);
  // The lowest level keeps the bytes as they are.
  if (size < bytes.size() &&
      (size * kFetchPicos) + (bytes.size() * kZstdPicos) > bytes.size() * kFetchPicos) {
    size = compress(ZSTD_minCLevel());
  }
  page_.resize(start + size);
}

}  // namespace lacuna::mend
