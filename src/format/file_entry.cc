#include "format/file_entry.h"

#include <algorithm>

namespace lacuna::format {
namespace {

bool IsPartitionedBy(const FileEntry& entry, const Column& column) {
  return std::ranges::any_of(entry.partition, [&](const PartitionValue& value) {
    return SameColumnName(value.column, column.name);
  });
}

std::vector<Bounds> SuppliedBounds(const Footer& footer, uint32_t supplier, const Column& column) {
  std::vector<Bounds> all = footer.bounds(supplier);
  const std::string& type = footer.columns()[supplier].type;
  if (HoldBoundsAlike(type, column.type)) return all;
  for (Bounds& bounds : all) bounds = ConvertBounds(std::move(bounds), type, column.type);
  return all;
}

}  // namespace

Bounds FileEntry::BoundsOf(const Column& column) const {
  return written_at < column.added_at ? Bounds::AllNull() : bounds.Get(column.id);
}

Bounds Summary::BoundsOf(const Column& column) const {
  return written_at_max < column.added_at ? Bounds::AllNull() : bounds.Get(column.id);
}

FileEntry DescribeFile(std::string name, const Footer& footer, std::span<const Column> columns,
                       uint64_t written_at, std::span<const TypedPartitionValue> partition) {
  FileEntry entry;
  entry.name = std::move(name);
  entry.id = footer.id();
  entry.size = footer.file_size();
  entry.footer_size = footer.bytes().size();
  entry.rows = footer.rows();
  entry.row_groups = footer.row_group_count();
  entry.written_at = written_at;
  for (const TypedPartitionValue& typed : partition) entry.partition.push_back(typed.value);

  std::vector<std::pair<uint32_t, Bounds>> all;
  for (const Column& column : columns) {
    const std::optional<uint32_t> supplier = SupplyingColumn(entry, footer, column);
    Bounds bounds =
        supplier || IsPartitionedBy(entry, column) ? Bounds::NoRows() : Bounds::AllNull();
    if (supplier) {
      for (const Bounds& part : SuppliedBounds(footer, *supplier, column)) {
        bounds = Union(bounds, part);
      }
    }
    for (const TypedPartitionValue& typed : partition) {
      if (SameColumnName(typed.value.column, column.name)) bounds = Union(bounds, typed.bounds);
    }
    all.emplace_back(column.id, std::move(bounds));
  }
  entry.bounds = BoundsSet(std::move(all));
  return entry;
}

std::optional<uint32_t> SupplyingColumn(const FileEntry& entry, const Footer& footer,
                                        const Column& column) {
  if (entry.written_at < column.added_at) return std::nullopt;
  return footer.FindColumn(column.name);
}

std::vector<Bounds> RowGroupBounds(const FileEntry& entry, const Footer& footer,
                                   const Column& column) {
  const bool partitioned = IsPartitionedBy(entry, column);
  const std::optional<uint32_t> supplier = SupplyingColumn(entry, footer, column);
  if (supplier && !partitioned) return SuppliedBounds(footer, *supplier, column);
  std::vector<Bounds> alike(footer.row_group_count(),
                            partitioned ? entry.BoundsOf(column) : Bounds::AllNull());
  return alike;
}

}  // namespace lacuna::format
