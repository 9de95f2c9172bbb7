#include "mend/delta_pages.h"

#include <arrow/buffer.h>
#include <gtest/gtest.h>
#include <parquet/encoding.h>

#include <random>
#include <vector>

namespace lacuna::mend {
namespace {

template <typename Type>
void ExpectArrowsBytes() {
  using Value = Type::c_type;
  std::mt19937_64 random(1);  // NOLINT(*-msc*,*-random-generator-seed): a failure must repeat.
  for (unsigned width = 0; width <= sizeof(Value) * 8; ++width) {
    for (const int count : {0, 1, 2, 33, 64, 129, 257, 258, 1000}) {
      std::vector<Value> values;
      const uint64_t drift = width % 2 == 0 ? random() : 0;
      for (uint64_t value = random(); std::ssize(values) < count;) {
        value += drift + (width == 0 ? 0 : random() >> (64 - width));
        values.push_back(static_cast<Value>(value));
      }
      const auto arrows = parquet::MakeTypedEncoder<Type>(parquet::Encoding::DELTA_BINARY_PACKED);
      arrows->Put(values.data(), count);
      std::string ours;
      AppendDifferences(values, ours);
      ASSERT_EQ(ours, arrows->FlushValues()->ToString()) << count << " of width " << width;
    }
  }
}

TEST(DeltaPagesTest, NarrowIntegersOfEveryWidthComeOutAsArrowsDo) {
  ExpectArrowsBytes<parquet::Int32Type>();
}

TEST(DeltaPagesTest, WideIntegersOfEveryWidthComeOutAsArrowsDo) {
  ExpectArrowsBytes<parquet::Int64Type>();
}

}  // namespace
}  // namespace lacuna::mend
