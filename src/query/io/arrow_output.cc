#include "query/io/arrow_output.h"

#include <format>
#include <limits>
#include <string_view>
#include <utility>
#include <vector>

#include "duckdb/common/arrow/arrow_converter.hpp"
#include "duckdb/common/type_visitor.hpp"
#include "duckdb/common/vector_operations/vector_operations.hpp"
#include "duckdb/function/table/arrow/arrow_duck_schema.hpp"
#include "query/query_state.h"
#include "query/types/file_types.h"

namespace lacuna::query {
namespace {

using duck::idx_t;
using duck::LogicalType;
using duck::LogicalTypeId;

constexpr size_t kBatchRowsMax = size_t{64} << 10;
constexpr size_t kBatchBytesMax = size_t{4} << 20;

// DuckDB can't export these nanoseconds, so they go as microseconds and are then marked.
LogicalType Disguised(const LogicalType& type) {
  if (type.id() == LogicalTypeId::TIME_NS || type == DurationType()) return LogicalType::TIME;
  return type == ZonedNanosType() ? LogicalType::TIMESTAMP_TZ : type;
}

bool IsZonedOrTime(const LogicalType& type) {
  return type.id() == LogicalTypeId::TIMESTAMP_TZ || type.id() == LogicalTypeId::TIME ||
         type.id() == LogicalTypeId::TIME_TZ;
}

// `next` has the true type of each zoned timestamp and time of day in the schema, depth first.
void MarkNanos(ArrowSchema& schema, std::vector<LogicalType>::const_iterator& next) {
  constexpr std::string_view kMicros = "tsu:";
  const std::string_view format = schema.format;
  // The exporter allocates each format that names a zone, so it can be changed in place.
  if (format.starts_with(kMicros) && format != kMicros && *next++ == ZonedNanosType()) {
    const_cast<char*>(schema.format)[2] = 'n';
  }
  if (format == "ttu") {
    const LogicalType& type = *next++;
    if (type.id() == LogicalTypeId::TIME_NS) schema.format = "ttn";
    if (type == DurationType()) schema.format = "tDn";
  }
  for (int64_t i = 0; i < schema.n_children; ++i) MarkNanos(*schema.children[i], next);
}

// Arrow has no type for these, and DuckDB would export its own bytes, or fail.
LogicalType Readable(const LogicalType& type) {
  const bool opaque = type.id() == LogicalTypeId::UHUGEINT || type.id() == LogicalTypeId::BIGNUM ||
                      type.id() == LogicalTypeId::BIT || type.id() == LogicalTypeId::VARIANT;
  return opaque ? LogicalType::VARCHAR : type;
}

// Clients keep a struct's fields by name, and would keep only one of those that have none.
LogicalType Named(const LogicalType& type) {
  if (type.id() != LogicalTypeId::STRUCT || !duck::StructType::IsUnnamed(type)) return type;
  duck::child_list_t<LogicalType> fields = duck::StructType::GetChildTypes(type);
  for (size_t i = 0; i < fields.size(); ++i) fields[i].first = std::format("v{}", i + 1);
  return LogicalType::STRUCT(std::move(fields));
}

template <typename Replace>
duck::vector<LogicalType> Replaced(duck::vector<LogicalType> types, const Replace& replace) {
  for (LogicalType& type : types) type = duck::TypeVisitor::VisitReplace(type, replace);
  return types;
}

template <typename T, typename Fits>
void CheckEach(duck::Vector& values, idx_t count, const Fits& fits) {
  duck::UnifiedVectorFormat data;
  values.ToUnifiedFormat(count, data);
  for (idx_t row = 0; row < count; ++row) {
    const idx_t index = data.sel->get_index(row);
    if (!data.validity.RowIsValid(index) ||
        fits(duck::UnifiedVectorFormat::GetData<T>(data)[index])) {
      continue;
    }
    throw duck::InvalidInputException("a result can't hold the %s %s; cast it to VARCHAR",
                                      values.GetType().ToString(), values.GetValue(row).ToString());
  }
}

// DuckDB's export would wrap a long interval around, and drop a time's offset.
void CheckFitsInArrow(duck::Vector& values, idx_t count) {
  constexpr int64_t kMicrosMax =
      std::numeric_limits<int64_t>::max() / duck::Interval::NANOS_PER_MICRO;
  if (values.GetType().id() == LogicalTypeId::INTERVAL) {
    CheckEach<duck::interval_t>(values, count, [](const duck::interval_t& interval) {
      return interval.micros >= -kMicrosMax && interval.micros <= kMicrosMax;
    });
  } else if (values.GetType().id() == LogicalTypeId::TIME_TZ) {
    CheckEach<duck::dtime_tz_t>(values, count,
                                [](duck::dtime_tz_t time) { return time.offset() == 0; });
  }
}

// Also checks the values, at every depth.
size_t VectorBytes(duck::Vector& values, idx_t count) {
  const duck::PhysicalType type = values.GetType().InternalType();
  CheckFitsInArrow(values, count);
  if (duck::TypeIsConstantSize(type)) return count * duck::GetTypeIdSize(type);
  size_t bytes = count * sizeof(int32_t);
  if (type == duck::PhysicalType::VARCHAR) {
    duck::UnifiedVectorFormat data;
    values.ToUnifiedFormat(count, data);
    const auto* texts = duck::UnifiedVectorFormat::GetData<duck::string_t>(data);
    for (idx_t row = 0; row < count; ++row) {
      const idx_t index = data.sel->get_index(row);
      if (data.validity.RowIsValid(index)) bytes += texts[index].GetSize();
    }
    return bytes;
  }
  values.Flatten(count);
  if (type == duck::PhysicalType::LIST) {
    return bytes +
           VectorBytes(duck::ListVector::GetEntry(values), duck::ListVector::GetListSize(values));
  }
  if (type == duck::PhysicalType::ARRAY) {
    return VectorBytes(duck::ArrayVector::GetEntry(values),
                       count * duck::ArrayType::GetSize(values.GetType()));
  }
  for (auto& field : duck::StructVector::GetEntries(values)) bytes += VectorBytes(*field, count);
  return bytes;
}

}  // namespace

void ExportSchema(duck::ClientContext& context, const duck::vector<LogicalType>& types,
                  const duck::vector<std::string>& names, ArrowSchema& schema) {
  // PostgreSQL's port knows a row by its empty names, and refuses it.
  const auto query = QueryState::Find(context);
  const bool names_fields = !query || !query->dialect.postgres;
  std::vector<LogicalType> true_types;
  const auto exported = Replaced(Replaced(types, Readable), [&](const LogicalType& type) {
    if (IsZonedOrTime(Disguised(type))) true_types.push_back(type);
    return names_fields ? Named(Disguised(type)) : Disguised(type);
  });
  auto properties = context.GetClientProperties();
  duck::ArrowConverter::ToArrowSchema(&schema, exported, names, properties);
  auto next = true_types.cbegin();
  MarkNanos(schema, next);
}

size_t ArrowBytes(duck::DataChunk& rows) {
  size_t bytes = 0;
  for (duck::Vector& values : rows.data) bytes += VectorBytes(values, rows.size());
  return bytes;
}

BatchBuilder::BatchBuilder(duck::ClientContext& context, const duck::vector<LogicalType>& types)
    : context_(context), types_(Replaced(types, Readable)), needs_cast_(types_ != types) {}

void BatchBuilder::Append(duck::DataChunk& rows) {
  if (!needs_cast_) {
    AppendReadable(rows);
    return;
  }
  duck::DataChunk readable;
  readable.Initialize(context_, types_);
  readable.SetCardinality(rows);
  for (size_t i = 0; i < types_.size(); ++i) {
    duck::VectorOperations::Cast(context_, rows.data[i], readable.data[i], rows.size());
  }
  AppendReadable(readable);
}

void BatchBuilder::AppendReadable(duck::DataChunk& rows) {
  if (!appender_) {
    appender_.emplace(Replaced(types_, Disguised), std::max(rows.size(), rows_expected_),
                      context_.GetClientProperties(),
                      duck::ArrowTypeExtensionData::GetExtensionTypes(context_, types_));
  }
  bytes_ += ArrowBytes(rows);
  appender_->Append(rows, 0, rows.size(), rows.size());
}

bool BatchBuilder::full() const {
  return appender_ && (appender_->RowCount() >= kBatchRowsMax || bytes_ >= kBatchBytesMax);
}

std::unique_ptr<duck::ArrowArrayWrapper> BatchBuilder::Finish() {
  auto batch = std::make_unique<duck::ArrowArrayWrapper>();
  rows_expected_ = appender_->RowCount();
  batch->arrow_array = appender_->Finalize();
  appender_.reset();
  bytes_ = 0;
  return batch;
}

}  // namespace lacuna::query
