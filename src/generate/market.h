// The made-up market. Every value is a function of the seed and the row, so columns and files can
// be made in any order, in bounded memory, and still agree with each other.
#pragma once

#include <cstdint>
#include <string_view>

namespace lacuna::generate {

// The ticks of one file, by row.
class Market {
 public:
  struct Span {
    uint64_t file = 0;
    uint64_t rows = 0;
    int64_t start_nanos = 0;
    int64_t length_nanos = 0;
  };
  static constexpr uint64_t kRowsPerFileMax = 10'000'000'000;

  Market(uint64_t seed, const Span& span);

  // Uniform bits. Each `stream` is independent of the others.
  uint64_t Bits(uint64_t stream, uint64_t row) const;
  // In [0, 1).
  double Uniform(uint64_t stream, uint64_t row) const;
  // About normal, with mean 0 and variance 1.
  double Normal(uint64_t stream, uint64_t row) const;

  // Never falls from one row to the next, and stays within the file's span.
  int64_t Nanos(uint64_t row) const;
  // Unique in the table.
  int64_t Sequence(uint64_t row) const;
  // One of 2,000, drawn by Zipf's law. The text lives for good.
  std::string_view Symbol(uint64_t row) const;
  int64_t PriceCents(uint64_t row) const;
  // Mostly round lots, with a long tail.
  int32_t Shares(uint64_t stream, uint64_t row) const;

 private:
  uint32_t SymbolRank(uint64_t row) const;

  uint64_t seed_;
  uint64_t file_seed_;
  Span span_;
};

}  // namespace lacuna::generate
