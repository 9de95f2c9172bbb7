// Turns row groups into the rows that pass a scan's filters, decoding no more than those need.
#pragma once

#include <memory>

#include "query/duck.h"
#include "query/scan/scan_shape.h"

namespace lacuna::query {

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
  // The next unmarked rows that pass the enforced filters, with one column for each slot, or null
  // at the end of the row group. Slots that are not decoded are null. Valid until the next call.
  duck::DataChunk* Next();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace lacuna::query
