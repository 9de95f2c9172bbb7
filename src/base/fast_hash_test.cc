#include <gtest/gtest.h>
#include <xxhash.h>

#include "base/hash.h"

namespace lacuna {
namespace {

TEST(FastHash, EqualsTheSharedLibrarysAtEveryLengthAndAlignment) {
  const std::string bytes = RandomBytes(5000);
  for (std::string_view rest = bytes; !rest.empty(); rest.remove_prefix(1)) {
    for (const uint64_t seed : {uint64_t{0}, ~rest.size()}) {
      ASSERT_EQ(FastHash(rest, seed), XXH3_64bits_withSeed(rest.data(), rest.size(), seed));
    }
  }
}

}  // namespace
}  // namespace lacuna
