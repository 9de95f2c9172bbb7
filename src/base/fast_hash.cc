// Every read of a chunk is hashed here, and the shared library is built for SSE2 only. So this file
// takes xxHash from its header, with the loops for AVX2 as well.
#include "base/hash.h"

#define XXH_INLINE_ALL
#ifdef __x86_64__
#define XXH_X86DISPATCH
#define XXH_DISPATCH_AVX2 1  // NOLINT(*-macro-usage, *-macro-to-enum)
#define XXH_TARGET_AVX2 __attribute__((target("avx2")))
#include <immintrin.h>
#endif
#include <xxhash.h>

namespace lacuna {
namespace {

#ifdef __x86_64__
XXH_TARGET_AVX2 uint64_t LongHashWithAvx2(std::string_view bytes, uint64_t seed) {
  return XXH3_hashLong_64b_withSeed_internal(bytes.data(), bytes.size(), seed, XXH3_accumulate_avx2,
                                             XXH3_scrambleAcc_avx2, XXH3_initCustomSecret_avx2);
}
#endif

}  // namespace

uint64_t FastHash(std::string_view bytes, uint64_t seed) {
#ifdef __x86_64__
  if (bytes.size() > XXH3_MIDSIZE_MAX && __builtin_cpu_supports("avx2")) {
    return LongHashWithAvx2(bytes, seed);
  }
#endif
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace lacuna
