#include "query/reuse/row_group_keys.h"

#include "query/reuse/purity.h"
#include "query/types/expressions.h"
#include "query/types/stored_values.h"

namespace lacuna::query {
namespace {

void AddFields(const duck::vector<duck::ColumnIndex>& fields, KeyWriter& key) {
  key.Add(KeyPart::kColumn, fields.size());
  for (const duck::ColumnIndex& field : fields) {
    key.Add(KeyPart::kColumn, field.GetPrimaryIndex());
    AddFields(field.GetChildIndexes(), key);
  }
}

}  // namespace

KeyWriter KeyOfSession(duck::ClientContext& context) {
  KeyWriter key;
  key.Add(KeyPart::kTimeZone, context.GetClientProperties().time_zone);
  key.Add(KeyPart::kDialect, QueryState::Of(context).dialect.postgres ? 1 : 0);
  return key;
}

void AddSlot(const Slot& slot, KeyWriter& key) {
  key.Add(KeyPart::kColumn, Fingerprint(slot.type));
  AddFields(slot.fields, key);
}

std::optional<RowGroupKeys> RowGroupKeys::For(const ScanShape& shape) {
  RowGroupKeys keys(shape);
  for (const Slot& slot : shape.slots) {
    KeyWriter& key = keys.slots_.emplace_back();
    key.Add(KeyPart::kColumn, keys.slots_.size());
    AddSlot(slot, key);
  }
  for (const SlotFilter& one : shape.filters) {
    Digest& key = keys.filters_.emplace_back();
    if (!one.enforced()) continue;
    const auto test = one.filter->ToExpression(*Reference(shape.slots[one.slot].type, one.slot));
    if (!IsPure(*test)) return std::nullopt;
    key = Sha256(Fingerprint(*test));
  }
  return keys;
}

void RowGroupKeys::OpenFile(const ScanFile& file) {
  file_ = &file;
  columns_.clear();
  for (size_t slot = 0; slot < slots_.size(); ++slot) {
    const Slot& own = shape_->slots[slot];
    KeyWriter key = slots_[slot];
    if (const auto stored = file.columns[slot]) {
      key.Add(KeyPart::kColumn, file.footer->columns()[*stored].type);
      for (const auto element : file.footer->column_schema_thrift(*stored)) {
        key.Add(KeyPart::kColumn, element);
      }
      if (own.file_names) {
        for (const std::string& name : file.published_names)
          key.Add(KeyPart::kPartitionValue, name);
      }
    } else if (own.column != nullptr && !own.file_names) {
      if (const auto text = FolderText(*file.node.file(), *own.column)) {
        key.Add(KeyPart::kPartitionValue, *text);
      }
    }
    columns_.push_back(key.Finish());
  }
}

// NOLINTNEXTLINE(misc-no-recursion): a strand has no strands.
uint64_t RowGroupKeys::AddData(const RowGroup& row_group, KeyWriter& key) {
  key.Add(KeyPart::kRows, row_group.rows);
  uint64_t bytes = 0;
  for (const RowGroup& strand : row_group.strands) {
    ByteWriter places;
    for (const format::Marks::Run& run : *strand.numbers) {
      places.Varint(run.first - row_group.first_row);
      places.Varint(run.count);
    }
    key.Add(KeyPart::kMarks, places.view());
    bytes += AddData(strand, key);
  }
  if (!row_group.file) return bytes;
  if (!row_group.marks.empty()) key.Add(KeyPart::kMarks, row_group.marks.Encode());
  if (row_group.file.get() != file_) OpenFile(*row_group.file);
  const format::Footer& footer = *file_->footer;
  const std::function<void(uint32_t)> add_chunk = [&](uint32_t leaf) {
    const format::Chunk chunk = footer.chunk(footer.chunk_index(row_group.index, leaf));
    key.Add(KeyPart::kChunk, chunk.sha256.view());
    bytes += chunk.length;
  };
  for (size_t slot = 0; slot < slots_.size(); ++slot) {
    if (!shape_->Decodes(row_group, slot)) continue;
    key.Add(KeyPart::kPiece, columns_[slot].view());
    if (shape_->slots[slot].file_names && !file_->columns[slot])
      key.Add(KeyPart::kPartitionValue, file_->published_names[row_group.index]);
    shape_->ForEachLeaf(*file_, slot, add_chunk);
  }
  return bytes;
}

// NOLINTNEXTLINE(misc-no-recursion): likewise.
void RowGroupKeys::AddFilters(const RowGroup& row_group, KeyWriter& key) const {
  for (const RowGroup& strand : row_group.strands) {
    key.Add(KeyPart::kRows, strand.rows);
    AddFilters(strand, key);
  }
  // A join's keys may have ruled it out, and they are in no key.
  if (row_group.ruled_out) key.Add(KeyPart::kScanFilter, "no row");
  for (size_t i = 0; i < filters_.size() && row_group.file; ++i) {
    if (!shape_->filters[i].enforced() || row_group.Proves(i)) continue;
    key.Add(KeyPart::kScanFilter, filters_[i].view());
  }
}

std::vector<Strip> RowGroupKeys::StripsOf(std::span<const RowGroup> row_groups) {
  std::vector<Strip> strips;
  strips.reserve(row_groups.size());
  for (const RowGroup& row_group : row_groups) {
    KeyWriter key;
    const uint64_t bytes = AddData(row_group, key);
    // Filters are not in it, so that the pieces end in the same places whatever is ruled out.
    const uint64_t data_hash = FastHash(key.view());
    AddFilters(row_group, key);
    strips.push_back(Strip::OfRowGroup(key.Finish(), row_group.rows, bytes, data_hash));
  }
  return strips;
}

}  // namespace lacuna::query
