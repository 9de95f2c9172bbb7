// A row's key columns as one integer, found without a look at any text.
//
// Each column gives a digit: its place in a Parquet dictionary, or its distance from the least
// integer that was expected. How the digits are read is the *scheme*, which lasts until a column
// comes with another dictionary or leaves its range. Within a scheme, rows with equal codes have
// the same key. The reverse need not hold, since a dictionary may list a value twice.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "query/duck.h"

namespace lacuna::query {

// For one thread, and one stream of rows.
class RowCodes {
 public:
  enum class Outcome : uint8_t {
    kSameScheme,
    kNewScheme,
    kNoCodes,  // for text without a dictionary, or too many combinations
  };

  Outcome Read(std::span<duck::Vector> columns, size_t count);
  // After an outcome with codes. Each is below range().
  const uint64_t* codes() const { return codes_.data(); }
  uint64_t range() const { return range_; }

 private:
  struct Digit {
    std::string dictionary;  // its id, or a constant's bytes; empty for integers
    int64_t least = 0;
    uint64_t range = 0;     // of its values, with the null
    bool has_null = false;  // which then has the last digit
  };
  // What one vector of a column needs.
  struct Seen {
    Digit digit;
    const duck::sel_t* places = nullptr;  // in the dictionary
    duck::UnifiedVectorFormat format;
    std::array<int64_t, STANDARD_VECTOR_SIZE> integers{};
  };

  static bool Survey(duck::Vector& column, size_t count, Seen& seen);
  static bool Covers(const Digit& digit, const Digit& needed);
  bool MakeScheme();
  void AddDigits(const Seen& seen, const Digit& digit, size_t count);

  std::vector<Seen> seen_;
  std::vector<Digit> scheme_;
  bool has_scheme_ = false;
  uint64_t range_ = 0;
  std::array<uint64_t, STANDARD_VECTOR_SIZE> codes_{};
};

}  // namespace lacuna::query
