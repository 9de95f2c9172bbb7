#include "query/scan/scan_shape.h"

#include <algorithm>
#include <utility>

namespace lacuna::query {
namespace {

using duck::LogicalType;
using duck::LogicalTypeId;

uint32_t LeafCount(const LogicalType& type) {
  if (type.InternalType() == duck::PhysicalType::LIST) {
    return LeafCount(duck::ListType::GetChildType(type));
  }
  if (type.id() != LogicalTypeId::STRUCT) return 1;
  uint32_t count = 0;
  for (const auto& field : duck::StructType::GetChildTypes(type)) count += LeafCount(field.second);
  return count;
}

void ForEachUsedLeaf(const LogicalType& type, const duck::vector<duck::ColumnIndex>& used,
                     uint32_t leaf, const std::function<void(uint32_t)>& visit) {
  if (used.empty()) {
    for (const uint32_t end = leaf + LeafCount(type); leaf < end; ++leaf) visit(leaf);
    return;
  }
  const auto& fields = duck::StructType::GetChildTypes(type);
  for (size_t i = 0; i < fields.size(); ++i) {
    const auto use = std::ranges::find(used, i, &duck::ColumnIndex::GetPrimaryIndex);
    if (use != used.end()) ForEachUsedLeaf(fields[i].second, use->GetChildIndexes(), leaf, visit);
    leaf += LeafCount(fields[i].second);
  }
}

}  // namespace

const EarlyFill* RowGroup::EarlyFillOf(size_t slot) const {
  const auto found = std::ranges::find_if(early_fills, [&](const EarlyFill& early) {
    return std::ranges::binary_search(*early.slots, slot);
  });
  return found == early_fills.end() ? nullptr : &*found;
}

ScanShape::ScanShape(std::shared_ptr<const Table> scanned,
                     const duck::vector<duck::ColumnIndex>& columns,
                     const duck::vector<duck::idx_t>& outputs)
    : table(std::move(scanned)) {
  for (const duck::ColumnIndex& index : columns) {
    if (index.GetPrimaryIndex() == kFileNameColumn) {
      static const format::Column kFileNames{.name = kFileNameColumnName, .type = "VARCHAR"};
      slots.push_back({.column = &kFileNames,
                       .type = LogicalType::VARCHAR,
                       .output = outputs.empty(),
                       .file_names = true});
      continue;
    }
    if (index.IsVirtualColumn()) {
      const bool numbers = index.GetPrimaryIndex() == kRowNumberColumn;
      slots.push_back(
          {.type = numbers ? LogicalType::BIGINT : LogicalType::BOOLEAN, .row_numbers = numbers});
      continue;
    }
    const size_t column = index.GetPrimaryIndex();
    slots.push_back({&table->root->columns[column], table->types[column], index.GetChildIndexes(),
                     outputs.empty()});
  }
  for (const size_t slot : outputs) slots[slot].output = slots[slot].column != nullptr;
}

void ScanShape::DropOutputs() {
  for (Slot& slot : slots) slot.output = false;
  fetches_proven_filters = false;
}

bool ScanShape::HasOutputs() const { return std::ranges::any_of(slots, &Slot::output); }

bool ScanShape::HasFileNames() const { return std::ranges::any_of(slots, &Slot::file_names); }

bool ScanShape::Decodes(const RowGroup& row_group, size_t slot) const {
  if (slots[slot].output) return true;
  for (size_t i = 0; i < filters.size(); ++i) {
    if (filters[i].slot == slot && filters[i].enforced() && !row_group.Proves(i)) return true;
  }
  return false;
}

bool ScanShape::SkipsFields(const ScanFile& file, size_t slot) const {
  if (slots[slot].fields.empty()) return false;
  const format::FileColumn& stored = file.footer->columns()[*file.columns[slot]];
  // A VARIANT is several leaves behind one JSON value.
  return stored.type == slots[slot].column->type &&
         stored.leaf_count == LeafCount(slots[slot].type);
}

void ScanShape::ForEachLeaf(const ScanFile& file, size_t slot,
                            const std::function<void(uint32_t)>& visit) const {
  if (!file.columns[slot]) return;
  const format::FileColumn& stored = file.footer->columns()[*file.columns[slot]];
  if (SkipsFields(file, slot)) {
    ForEachUsedLeaf(slots[slot].type, slots[slot].fields, stored.first_leaf, visit);
    return;
  }
  for (uint32_t i = 0; i < stored.leaf_count; ++i) visit(stored.first_leaf + i);
}

void ScanShape::AppendChunks(const RowGroup& row_group, std::vector<uint32_t>& chunks) const {
  if (!row_group.file || row_group.ruled_out) return;
  const uint32_t first = row_group.file->footer->chunk_index(row_group.index, 0);
  const std::function<void(uint32_t)> append = [&](uint32_t leaf) {
    chunks.push_back(first + leaf);
  };
  for (size_t slot = 0; slot < slots.size(); ++slot) {
    if (row_group.EarlyFillOf(slot) != nullptr) continue;
    if ((fetches_proven_filters && !row_group.defers_proven) || Decodes(row_group, slot)) {
      ForEachLeaf(*row_group.file, slot, append);
    }
  }
}

}  // namespace lacuna::query
