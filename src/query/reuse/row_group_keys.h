// What the rows that a scan gives for a row group depend on. No place or version is among it, and a
// file's name only if the scan reads that.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "query/reuse/key.h"
#include "query/reuse/merge_tree.h"
#include "query/scan/scan_shape.h"

namespace lacuna::query {

// What the value of any expression may depend on, beside its arguments.
KeyWriter KeyOfSession(duck::ClientContext& context);

// Adds the type and the fields in which the slot is read.
void AddSlot(const Slot& slot, KeyWriter& key);

// For one thread.
class RowGroupKeys {
 public:
  // Empty if the scan's rows may depend on anything else. `shape` must outlive the result.
  // Row numbers are in no key, so nothing that is stored may be computed from them.
  static std::optional<RowGroupKeys> For(const ScanShape& shape);

  // Adds the values of the columns that are decoded. Returns the size of their chunks.
  uint64_t AddData(const RowGroup& row_group, KeyWriter& key);
  // Adds the filters that the row group's bounds do not prove.
  void AddFilters(const RowGroup& row_group, KeyWriter& key) const;
  // One for each, keyed by both of those.
  std::vector<Strip> StripsOf(std::span<const RowGroup> row_groups);

 private:
  explicit RowGroupKeys(const ScanShape& shape) : shape_(&shape) {}
  void OpenFile(const ScanFile& file);

  const ScanShape* shape_;
  std::vector<Digest> filters_;
  std::vector<KeyWriter> slots_;
  const ScanFile* file_ = nullptr;
  std::vector<Digest> columns_;  // by slot: how `file_` supplies it
};

}  // namespace lacuna::query
