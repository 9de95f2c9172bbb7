// Brings a user's Arrow data into the engine, with every digit of its timestamps.
#pragma once

#include <memory>
#include <string>

#include "duckdb/common/types/column/column_data_collection.hpp"
#include "query/duck.h"

struct ArrowArrayStream;

namespace lacuna::query {

struct InputTable {
  duck::vector<std::string> names;
  std::unique_ptr<duck::ColumnDataCollection> rows;  // counts towards the memory cap, and can spill
  bool* is_read = nullptr;                           // see UserTable
};

// Reads the stream to its end. A kept result gets back its types: see kept_types.h.
InputTable ReadArrow(duck::ClientContext& context, ArrowArrayStream& stream, bool is_kept);

}  // namespace lacuna::query
