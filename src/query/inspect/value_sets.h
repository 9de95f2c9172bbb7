// Gathering the distinct values of a file's text columns while it is decoded.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "duckdb/common/types/vector.hpp"

namespace lacuna::query {

// For one column. It gives up once there are too many values. Not thread-safe.
class ValueGatherer {
 public:
  // Ignores a vector that is not VARCHAR.
  void Add(duckdb::Vector& values, size_t count);
  void Add(const ValueGatherer& other);
  // A format::ValueSet, or nothing if it would not pay for a file of that many rows.
  std::string Finish(uint64_t rows) &&;

 private:
  void Tidy();

  std::vector<uint32_t> hashes_;
  std::vector<uint64_t> recent_;  // each a hash plus one, at a place that the hash gives
  bool too_many_ = false;
};

}  // namespace lacuna::query
