// Decodes row groups from checked chunks.
//
// DuckDB's Parquet decoders are never given a file. Each gets the chunks of its column in memory,
// straight from Fill::Read, and any read outside them is an error. They see no footer either, so
// no writer's statistics, page indexes or bloom filters can decide anything.
#pragma once

#include <memory>

#include "query/duck.h"
#include "query/scan/scan_shape.h"

namespace lacuna::query {

// Once for each database, before its file access is locked down.
void RegisterChunkFileSystem(duck::DatabaseInstance& database);

// For one thread. `shape` must outlive it.
class RowGroupReader {
 public:
  RowGroupReader(duck::ClientContext& context, const ScanShape& shape);
  ~RowGroupReader();

  // `fill` has the row group's chunks, and is null if there are none.
  void Open(RowGroup row_group, std::shared_ptr<SharedFill> fill);
  // After Open(), for a scan that leaves the engine's other threads idle: has them decode its
  // columns side by side, if that is worth waking them.
  void DecodeAhead();
  // The next rows that pass the enforced filters, with one column for each slot, or null at the end
  // of the row group. Slots that are not decoded are null. Valid until the next call.
  duck::DataChunk* Next();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace lacuna::query
