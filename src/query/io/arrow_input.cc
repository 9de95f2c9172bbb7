#include "query/io/arrow_input.h"

#include <algorithm>
#include <numeric>
#include <string_view>
#include <utility>
#include <vector>

#include "duckdb/common/type_visitor.hpp"
#include "duckdb/common/vector_operations/vector_operations.hpp"
#include "duckdb/function/table/arrow.hpp"
#include "query/io/kept_types.h"
#include "query/io/type_parts.h"
#include "query/types/file_types.h"

namespace lacuna::query {
namespace {

constexpr const char* kLocalNanosFormat = "tsn:";

// Calls each nanosecond field a local timestamp, the one kind whose digits DuckDB keeps, and lists
// the fields' true types depth first.
void DisguiseNanos(ArrowSchema& schema, std::vector<duck::LogicalType>& nano_types) {
  const std::string_view format = schema.format;
  if (format.starts_with(kLocalNanosFormat)) {
    nano_types.push_back(format == kLocalNanosFormat ? LocalNanosType() : ZonedNanosType());
    schema.format = kLocalNanosFormat;
  } else if (format == "ttn" || format == "tDn") {
    nano_types.push_back(format == "ttn" ? TimeNanosType() : DurationType());
    schema.format = kLocalNanosFormat;
  }
  if (schema.dictionary != nullptr) DisguiseNanos(*schema.dictionary, nano_types);
  for (int64_t i = 0; i < schema.n_children; ++i) DisguiseNanos(*schema.children[i], nano_types);
}

// The engine would answer both names with the first one's values.
void RefuseCaseTwins(const ArrowSchema& schema) {
  duck::case_insensitive_set_t names;
  for (int64_t i = 0; i < schema.n_children; ++i) {
    const ArrowSchema& part = *schema.children[i];
    if (const std::string& first = *names.insert(part.name).first; first != part.name) {
      throw duck::InvalidInputException("the names '%s' and '%s' differ only in case; rename one",
                                        first, part.name);
    }
    RefuseCaseTwins(part);
  }
}

void CheckCall(ArrowArrayStream& stream, int code) {
  if (code == 0) return;
  const char* message = stream.get_last_error(&stream);
  throw duck::InvalidInputException(message != nullptr ? message : "its Arrow stream failed");
}

std::unique_ptr<duck::ColumnDataCollection> CastRows(duck::ClientContext& context,
                                                     const duck::ColumnDataCollection& rows,
                                                     const duck::vector<duck::LogicalType>& types) {
  auto all = std::make_unique<duck::ColumnDataCollection>(context, types);
  duck::DataChunk cast;
  cast.Initialize(context, types);
  for (duck::DataChunk& some : rows.Chunks()) {
    cast.Reset();
    cast.SetCardinality(some);
    // Not by the session's casts, which would give a time of day the session's zone.
    for (size_t i = 0; i < types.size(); ++i)
      duck::VectorOperations::DefaultCast(some.data[i], cast.data[i], some.size());
    all->Append(cast);
  }
  return all;
}

}  // namespace

InputTable ReadArrow(duck::ClientContext& context, ArrowArrayStream& stream, bool is_kept) {
  duck::ArrowSchemaWrapper schema;
  CheckCall(stream, stream.get_schema(&stream, &schema.arrow_schema));
  if (!is_kept) RefuseCaseTwins(schema.arrow_schema);
  std::vector<duck::LogicalType> nano_types;
  DisguiseNanos(schema.arrow_schema, nano_types);
  duck::ArrowTableSchema columns;
  duck::ArrowTableFunction::PopulateArrowTableSchema(duck::DBConfig::GetConfig(context), columns,
                                                     schema.arrow_schema);
  if (columns.GetTypes().empty()) throw duck::InvalidInputException("it has no column");
  for (const auto& [index, column] : columns.GetColumns()) column->ThrowIfInvalid();
  duck::vector<duck::LogicalType> types;
  size_t nanos_seen = 0;
  for (const duck::LogicalType& type : columns.GetTypes()) {
    types.push_back(ReplacedInOrder(type, [&](const duck::LogicalType& part) {
      return part.id() == duck::LogicalTypeId::TIMESTAMP_NS ? nano_types.at(nanos_seen++) : part;
    }));
  }

  InputTable table = {columns.GetNames(),
                      std::make_unique<duck::ColumnDataCollection>(context, types)};
  duck::DataChunk rows;
  rows.Initialize(context, columns.GetTypes());
  while (true) {
    auto batch = duck::make_uniq<duck::ArrowArrayWrapper>();
    CheckCall(stream, stream.get_next(&stream, &batch->arrow_array));
    if (batch->arrow_array.release == nullptr) break;
    const auto length = static_cast<duck::idx_t>(batch->arrow_array.length);
    duck::ArrowScanLocalState scan(std::move(batch), context);
    for (; scan.chunk_offset < length; scan.chunk_offset += rows.size()) {
      rows.Reset();
      rows.SetCardinality(std::min<duck::idx_t>(STANDARD_VECTOR_SIZE, length - scan.chunk_offset));
      duck::ArrowTableFunction::ArrowToDuckDB(scan, columns.GetColumns(), rows, scan.chunk_offset);
      table.rows->Append(rows);
    }
  }
  const auto true_types =
      is_kept ? RecordedTypes(schema.arrow_schema) : WithHugeIntegers(types, schema.arrow_schema);
  // Types that differ only in their collation compare as equal.
  const auto has_collation = [](const duck::LogicalType& type) {
    return duck::TypeVisitor::Contains(type, [](const duck::LogicalType& part) {
      return !duck::StringType::GetCollation(part).empty();
    });
  };
  if (true_types != types || std::ranges::any_of(true_types, has_collation))
    table.rows = CastRows(context, *table.rows, true_types);
  return table;
}

}  // namespace lacuna::query
