// What is learnt of a chunk depends only on which values it has, so a dictionary's entry need be
// looked at only once.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "duckdb/common/types/vector.hpp"

namespace lacuna::query {

// For the batches of one column in one row group.
class FreshValues {
 public:
  // Takes out of `values` rows whose value it has had before, and returns how many are left. It may
  // leave any of them in.
  size_t Narrow(duckdb::Vector& values, size_t count);

 private:
  std::string dictionary_;
  std::vector<uint8_t> seen_;  // by entry; nulls share one
};

}  // namespace lacuna::query
