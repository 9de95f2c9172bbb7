// See patches/parquet-zstd-speed.patch.
#include <zstd.h>

#include <memory>
#include <new>

// Reports errors as the same range of values as DuckDB's copy of zstd.
size_t DecompressZstdPage(void* out, size_t out_size, const void* in, size_t in_size) {
  thread_local std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(nullptr, ZSTD_freeDCtx);
  if (!context) context.reset(ZSTD_createDCtx());
  if (!context) throw std::bad_alloc();
  return ZSTD_decompressDCtx(context.get(), out, out_size, in, in_size);
}
