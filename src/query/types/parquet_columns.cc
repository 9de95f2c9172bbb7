#include "query/types/parquet_columns.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "duckdb/common/type_visitor.hpp"
#include "parquet_reader.hpp"
#include "query/types/file_types.h"

namespace lacuna::query {
namespace {

using duckdb::LogicalType;
using duckdb::LogicalTypeId;
using duckdb_parquet::SchemaElement;

// Kept in `scale`, which a timestamp does not use.
constexpr int32_t kZonedMark = -9;

LogicalType TypeOf(const duckdb::ParquetColumnSchema& column,
                   const duckdb::vector<SchemaElement>& schema) {
  switch (column.type.id()) {
    case LogicalTypeId::TIMESTAMP_NS:
      if (column.type == DurationType()) return column.type;
      return schema[column.schema_index].scale == kZonedMark ? ZonedNanosType() : LocalNanosType();
    case LogicalTypeId::LIST:
      return LogicalType::LIST(TypeOf(column.children[0], schema));
    case LogicalTypeId::MAP: {
      const auto& entry = column.children[0].children;
      return LogicalType::MAP(TypeOf(entry[0], schema), TypeOf(entry[1], schema));
    }
    case LogicalTypeId::STRUCT: {
      auto fields = duckdb::StructType::GetChildTypes(column.type);
      for (size_t i = 0; i < fields.size(); ++i) {
        fields[i].second = TypeOf(column.children[i], schema);
      }
      return LogicalType::STRUCT(std::move(fields));
    }
    default:
      return column.type;
  }
}

// Gives the new type of a leaf, or nothing to leave it as it is.
using LeafRetyper = std::function<std::optional<LogicalType>(const duckdb::ParquetColumnSchema&)>;

// Visits the leaves in order, taking a VARIANT for one. Returns whether any has changed.
bool Retype(duckdb::ParquetColumnSchema& column, const duckdb::vector<SchemaElement>& schema,
            const LeafRetyper& retype) {
  if (!column.type.IsNested()) {
    const auto type = retype(column);
    if (type) column.type = *type;
    if (type == DurationType()) column.type_info = duckdb::ParquetExtraTypeInfo::UNIT_NS;
    return type.has_value();
  }
  bool any = false;
  for (auto& child : column.children) any |= Retype(child, schema, retype);
  if (any) column.type = TypeOf(column, schema);
  return any;
}

void Retype(duckdb::ParquetReader& reader, size_t column, const LeafRetyper& retype) {
  duckdb::ParquetColumnSchema& root = *reader.root_schema;
  if (!Retype(root.children[column], reader.GetFileMetadata()->schema, retype)) return;
  reader.columns[column].type = root.children[column].type;
}

// Empty unless the leaf is optional, in the sense of KeepOptionalNanoseconds.
std::optional<LogicalType> OptionalNanosType(const duckdb::ParquetColumnSchema& leaf) {
  using Stored = duckdb::ParquetExtraTypeInfo;
  if (leaf.type_info == Stored::IMPALA_TIMESTAMP) return LocalNanosType();
  if (leaf.type.id() != LogicalTypeId::TIME_TZ || leaf.type_info != Stored::UNIT_NS) return {};
  return TimeNanosType();
}

bool HasOptionalNanoseconds(const duckdb::ParquetColumnSchema& column,
                            const duckdb::vector<SchemaElement>& schema) {
  if (column.type_info == duckdb::ParquetExtraTypeInfo::IMPALA_TIMESTAMP) {
    return column.type == LocalNanosType();
  }
  if (column.type == TimeNanosType()) {
    return schema[column.schema_index].logicalType.TIME.isAdjustedToUTC;
  }
  return std::ranges::any_of(
      column.children, [&](const auto& child) { return HasOptionalNanoseconds(child, schema); });
}

}  // namespace

std::vector<LogicalType> LeavesOf(const LogicalType& type) {
  std::vector<LogicalType> leaves;
  duckdb::TypeVisitor::Contains(type, [&](const LogicalType& part) {
    if (!part.IsNested()) leaves.push_back(part);
    return false;
  });
  return leaves;
}

void RefuseMisreadColumns(const duckdb::vector<SchemaElement>& schema) {
  for (const SchemaElement& element : schema) {
    const bool wide = element.__isset.converted_type &&
                      element.converted_type == duckdb_parquet::ConvertedType::DECIMAL &&
                      element.precision > duckdb::DecimalType::MaxWidth();
    const bool whole_words =
        element.type == duckdb_parquet::Type::FIXED_LEN_BYTE_ARRAY && element.type_length % 8 == 0;
    if (!wide || whole_words) continue;
    throw duckdb::InvalidInputException(
        "'%s' is a decimal of %d digits, which would be misread; write it with at most 38 digits, "
        "as a DOUBLE, or as text",
        element.name, element.precision);
  }
}

void KeepNanoseconds(duckdb::vector<SchemaElement>& schema) {
  for (SchemaElement& element : schema) {
    if (!element.__isset.logicalType || !element.logicalType.__isset.TIMESTAMP) continue;
    auto& timestamp = element.logicalType.TIMESTAMP;
    if (!timestamp.unit.__isset.NANOS) continue;
    element.scale = timestamp.isAdjustedToUTC ? kZonedMark : 0;
    timestamp.isAdjustedToUTC = false;
  }
}

void KeepTimeNanoseconds(duckdb::ParquetReader& reader) {
  const LeafRetyper retype = [](const duckdb::ParquetColumnSchema& leaf) {
    const bool cut = leaf.type.id() == LogicalTypeId::TIME &&
                     leaf.type_info == duckdb::ParquetExtraTypeInfo::UNIT_NS;
    return cut ? std::optional(TimeNanosType()) : std::nullopt;
  };
  for (size_t column = 0; column < reader.columns.size(); ++column) Retype(reader, column, retype);
}

void KeepOptionalNanoseconds(duckdb::ParquetReader& reader, size_t column,
                             const LogicalType& sealed_type) {
  const std::vector<LogicalType> sealed = LeavesOf(sealed_type);
  size_t next = 0;
  Retype(reader, column, [&](const duckdb::ParquetColumnSchema& leaf) {
    const size_t place = next++;
    const auto type = leaf.type == LogicalType::BIGINT ? DurationType() : OptionalNanosType(leaf);
    return place < sealed.size() && sealed[place] == type ? type : std::nullopt;
  });
}

bool HasOptionalNanoseconds(const duckdb::ParquetReader& reader) {
  return HasOptionalNanoseconds(*reader.root_schema, reader.GetFileMetadata()->schema);
}

LogicalType WithOptionalNanoseconds(const duckdb::ParquetReader& reader, size_t column,
                                    const std::function<bool(size_t)>& wanted) {
  const auto& schema = reader.GetFileMetadata()->schema;
  duckdb::ParquetColumnSchema copy = reader.root_schema->children[column];
  size_t next = 0;
  Retype(copy, schema, [&](const duckdb::ParquetColumnSchema& leaf) {
    const size_t place = next++;
    const auto type = OptionalNanosType(leaf);
    return type && wanted(place) ? type : std::nullopt;
  });
  return TypeOf(copy, schema);
}

LogicalType WithDurations(const duckdb::ParquetReader& reader, size_t column,
                          std::span<const size_t> leaves) {
  const auto& schema = reader.GetFileMetadata()->schema;
  duckdb::ParquetColumnSchema copy = reader.root_schema->children[column];
  size_t next = 0;
  Retype(copy, schema, [&](const duckdb::ParquetColumnSchema& leaf) {
    const bool listed = std::ranges::find(leaves, next++) != leaves.end();
    return listed && leaf.type == LogicalType::BIGINT ? std::optional(DurationType())
                                                      : std::nullopt;
  });
  return TypeOf(copy, schema);
}

LogicalType FileColumnType(const duckdb::ParquetReader& reader, size_t column) {
  return TypeOf(reader.root_schema->children[column], reader.GetFileMetadata()->schema);
}

}  // namespace lacuna::query
