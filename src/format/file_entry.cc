#include "format/file_entry.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <limits>

#include "format/excerpt.h"
#include "format/outline.h"

namespace lacuna::format {
namespace {

std::vector<Bounds> SuppliedBounds(const Footer& footer, uint32_t supplier, const Column& column) {
  std::vector<Bounds> all = footer.bounds(supplier);
  const std::string& type = footer.columns()[supplier].type;
  if (HoldBoundsAlike(type, column.type)) return all;
  for (Bounds& bounds : all) bounds = ConvertBounds(std::move(bounds), type, column.type);
  return all;
}

// When 0.2.0 widened a column from FLOAT, it kept the bounds that it had made by reading a folder's
// text as a FLOAT. A file has the text to go by. A summary can only allow for the rounding.
void ReadAsDouble(const PartitionValue* folder, Bounds& bounds) {
  if (folder == nullptr || !folder->text || !bounds.min || bounds.min != bounds.max) return;
  const std::string_view text = *folder->text;
  double value = 0;
  if (std::from_chars(text.begin(), text.end(), value).ec == std::errc() && !std::isnan(value))
    bounds.min = bounds.max = value;
}

void AllowForFloatRounding(std::optional<Value>& end, double direction) {
  using Float = std::numeric_limits<float>;
  double* value = end ? std::get_if<double>(&*end) : nullptr;
  if (value != nullptr && std::isnormal(*value))
    *value += direction * ((std::abs(*value) * Float::epsilon()) + Float::denorm_min());
}

}  // namespace

Digest FileEntry::state() const {
  return marks.empty() ? id : Sha256(std::string(id.view()) + marks.Encode());
}

bool FileEntry::IsWorthErasing() const {
  constexpr uint64_t kStoredRowsPerMark = 5;
  return !marks.empty() && marks.count() * kStoredRowsPerMark >= stored_rows;
}

Bounds FileEntry::BoundsOf(const Column& column) const {
  if (written_at < column.added_at) return Bounds::AllNull();
  Bounds known = bounds.Get(column.id);
  if (column.type == "DOUBLE") ReadAsDouble(PartitionValueOf(column), known);
  return known;
}

const PartitionValue* FileEntry::PartitionValueOf(const Column& column) const {
  const auto found = std::ranges::find_if(partition, [&](const PartitionValue& value) {
    return column.IsStoredAs(value.column, written_at);
  });
  return found == partition.end() ? nullptr : &*found;
}

Bounds Summary::BoundsOf(const Column& column) const {
  if (written_at_max < column.added_at) return Bounds::AllNull();
  Bounds known = bounds.Get(column.id);
  if (column.type == "DOUBLE") {
    AllowForFloatRounding(known.min, -1);
    AllowForFloatRounding(known.max, 1);
  }
  return known;
}

FileEntry DescribeFile(std::string name, const Footer& footer, std::span<const Column> columns,
                       uint64_t written_at, std::span<const TypedPartitionValue> partition) {
  FileEntry entry;
  entry.name = std::move(name);
  entry.id = footer.id();
  entry.size = footer.file_size();
  entry.footer_size = footer.size();
  entry.outline = OutlineOf(footer);
  entry.stored_rows = footer.rows();
  entry.row_groups = footer.row_group_count();
  entry.written_at = written_at;
  for (const TypedPartitionValue& typed : partition) entry.partition.push_back(typed.value);

  std::vector<std::pair<uint32_t, Bounds>> all;
  for (const Column& column : columns) {
    const std::optional<uint32_t> supplier = SupplyingColumn(entry, footer, column);
    const bool partitioned = entry.PartitionValueOf(column) != nullptr;
    if (!supplier && !partitioned && !CoversColumn(footer, column)) continue;
    Bounds bounds = supplier || partitioned ? Bounds::NoRows() : Bounds::AllNull();
    if (supplier) {
      for (const Bounds& part : SuppliedBounds(footer, *supplier, column)) {
        bounds = Union(bounds, part);
      }
    }
    for (const TypedPartitionValue& typed : partition) {
      if (column.IsStoredAs(typed.value.column, written_at)) bounds = Union(bounds, typed.bounds);
    }
    all.emplace_back(column.id, std::move(bounds));
  }
  entry.bounds = BoundsSet(std::move(all));
  return entry;
}

uint64_t ExcerptBytesToFetch(const FileEntry& entry, size_t columns) {
  constexpr uint64_t kHeadBytes = 2048;
  constexpr uint64_t kBytesPerChunk = 100;
  if (!entry.outline) return entry.footer_size;
  return std::min(entry.footer_size,
                  kHeadBytes + (entry.row_groups * (columns + 1) * kBytesPerChunk));
}

std::optional<uint32_t> SupplyingColumn(const FileEntry& entry, const Footer& footer,
                                        const Column& column) {
  const auto supplies = [&](const FileColumn& stored) {
    return column.IsStoredAs(stored.name, entry.written_at);
  };
  // Most files have the table's columns in order, and a search for each would be quadratic. Only
  // one can match a column that has had one name.
  const bool has_place = column.stored_names.empty() && column.id < footer.columns().size();
  if (has_place && supplies(footer.columns()[column.id])) return column.id;
  const auto found = std::ranges::find_if(footer.columns(), supplies);
  if (found == footer.columns().end()) return std::nullopt;
  return static_cast<uint32_t>(found - footer.columns().begin());
}

std::vector<Bounds> RowGroupBounds(const FileEntry& entry, const Footer& footer,
                                   const Column& column) {
  const bool partitioned = entry.PartitionValueOf(column) != nullptr;
  const std::optional<uint32_t> supplier = SupplyingColumn(entry, footer, column);
  if (supplier && !partitioned) return SuppliedBounds(footer, *supplier, column);
  std::vector<Bounds> alike(footer.row_group_count(),
                            partitioned ? entry.BoundsOf(column) : Bounds::AllNull());
  return alike;
}

}  // namespace lacuna::format
