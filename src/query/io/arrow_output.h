// Turns DuckDB's rows into Arrow.
#pragma once

#include <cstddef>
#include <memory>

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
  BatchBuilder(const BatchBuilder&) = delete;
  BatchBuilder& operator=(const BatchBuilder&) = delete;
  ~BatchBuilder();

  void Append(duck::DataChunk& rows);
  bool empty() const { return !batch_; }
  // Whether the batch has reached the size that Sink::Write promises.
  bool full() const;
  size_t bytes() const { return bytes_; }
  // It must not be empty, and then is.
  std::unique_ptr<duck::ArrowArrayWrapper> Finish();

 private:
  struct Batch;

  void Begin(size_t rows);
  void AppendReadable(duck::DataChunk& rows);

  duck::ClientContext& context_;
  duck::vector<duck::LogicalType> types_;
  bool needs_cast_;  // some columns go as text
  // The columns that PlainColumn takes, and those that are left to DuckDB's appender.
  duck::vector<duck::column_t> plain_;
  duck::vector<duck::column_t> others_;
  duck::vector<duck::LogicalType> other_types_;
  std::unique_ptr<Batch> batch_;
  size_t rows_ = 0;
  size_t other_bytes_ = 0;
  size_t bytes_ = 0;
  size_t last_rows_ = 0;
  size_t rows_expected_ = 0;  // in a full batch, so that buffers need not grow
};

}  // namespace lacuna::query
