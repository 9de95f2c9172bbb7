// Copies of rows of any type, to be given on as they came.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "duckdb/storage/arena_allocator.hpp"
#include "query/duck.h"

namespace lacuna::query {

class KeptRows {
 public:
  // `used` must outlive it. The columns that it does not mark come back as nulls.
  KeptRows(duck::Allocator& allocator, const std::vector<bool>& used)
      : used_(used), arena_(allocator), dictionaries_(used.size()) {}

  void Add(duck::DataChunk& rows);
  // Gives the first columns of `out` the next rows that were added, and returns how many. They
  // point into this object.
  size_t Next(duck::DataChunk& out);

 private:
  struct Dictionary {
    std::string id;
    std::optional<duck::Vector> entries;
  };

  duck::Vector Copy(duck::Vector& values, size_t count);
  duck::Vector CopyCoded(duck::Vector& values, size_t count, Dictionary& known);

  const std::vector<bool>& used_;
  duck::ArenaAllocator arena_;
  std::vector<Dictionary> dictionaries_;  // the last of each column
  std::vector<duck::Vector> vectors_;
  std::vector<size_t> counts_;
  size_t next_vector_ = 0;
  size_t next_count_ = 0;
};

}  // namespace lacuna::query
