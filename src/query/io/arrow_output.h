// Turns DuckDB's rows into Arrow.
#pragma once

#include <cstddef>
#include <memory>
#include <optional>

#include "duckdb/common/arrow/arrow_appender.hpp"
#include "duckdb/common/arrow/arrow_wrapper.hpp"
#include "query/duck.h"

namespace lacuna::query {

// Zoned timestamps carry the query's time zone.
void ExportSchema(duck::ClientContext& context, const duck::vector<duck::LogicalType>& types,
                  const duck::vector<std::string>& names, ArrowSchema& schema);

// About what the rows take as Arrow.
size_t ArrowBytes(duck::DataChunk& rows);

// Gathers rows into one batch at a time. Not thread-safe.
class BatchBuilder {
 public:
  BatchBuilder(duck::ClientContext& context, const duck::vector<duck::LogicalType>& types);

  void Append(duck::DataChunk& rows);
  bool empty() const { return !appender_; }
  // Whether the batch has reached the size that Sink::Write promises.
  bool full() const;
  size_t bytes() const { return bytes_; }
  // It must not be empty, and then is.
  std::unique_ptr<duck::ArrowArrayWrapper> Finish();

 private:
  void AppendReadable(duck::DataChunk& rows);

  duck::ClientContext& context_;
  duck::vector<duck::LogicalType> types_;
  bool needs_cast_;  // some columns go as text
  std::optional<duck::ArrowAppender> appender_;
  size_t bytes_ = 0;
  size_t rows_expected_ = 0;  // the size of the last batch, so that buffers need not grow
};

}  // namespace lacuna::query
