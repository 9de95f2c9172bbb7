#include "query/io/arrow_output.h"

#include <array>
#include <format>
#include <limits>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "duckdb/common/arrow/arrow_appender.hpp"
#include "duckdb/common/arrow/arrow_converter.hpp"
#include "duckdb/common/vector_operations/vector_operations.hpp"
#include "duckdb/function/table/arrow/arrow_duck_schema.hpp"
#include "query/io/plain_column.h"
#include "query/io/type_parts.h"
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

// Arrow has such a column as a decimal. The key `lacuna.int` tells a client that it is none.
void MarkHugeInteger(ArrowSchema& column) {
  static constexpr struct [[gnu::packed]] {
    int32_t entries = 1;
    int32_t key_bytes = 10;
    std::array<char, 10> key = {'l', 'a', 'c', 'u', 'n', 'a', '.', 'i', 'n', 't'};
    int32_t value_bytes = 1;
    char value = '1';
  } kMetadata;
  column.metadata = reinterpret_cast<const char*>(&kMetadata);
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
  for (LogicalType& type : types) type = ReplacedInOrder(type, replace);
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
  for (size_t i = 0; i < types.size(); ++i) {
    if (names_fields && types[i].id() == LogicalTypeId::HUGEINT)
      MarkHugeInteger(*schema.children[i]);
  }
}

size_t ArrowBytes(duck::DataChunk& rows) {
  size_t bytes = 0;
  for (duck::Vector& values : rows.data) bytes += VectorBytes(values, rows.size());
  return bytes;
}

// Owns all that the finished array points to.
struct BatchBuilder::Batch {
  std::vector<PlainColumn> plain;
  std::optional<duck::ArrowAppender> appender;
  duck::ArrowArrayWrapper others;
  std::vector<ArrowArray*> columns;
  const void* validity = nullptr;
};

BatchBuilder::BatchBuilder(duck::ClientContext& context, const duck::vector<LogicalType>& types)
    : context_(context), types_(Replaced(types, Readable)), needs_cast_(types_ != types) {
  for (size_t i = 0; i < types_.size(); ++i) {
    (PlainColumn::Takes(Disguised(types_[i])) ? plain_ : others_).push_back(i);
  }
  for (const size_t i : others_) other_types_.push_back(types_[i]);
}

BatchBuilder::~BatchBuilder() = default;

void BatchBuilder::Append(duck::DataChunk& rows) {
  if (rows.size() == 0) return;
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

void BatchBuilder::Begin(size_t rows) {
  batch_ = std::make_unique<Batch>();
  batch_->plain.reserve(plain_.size());
  for (const size_t i : plain_) batch_->plain.emplace_back(types_[i]);
  if (others_.empty()) return;
  batch_->appender.emplace(Replaced(other_types_, Disguised), std::max(rows, last_rows_),
                           context_.GetClientProperties(),
                           duck::ArrowTypeExtensionData::GetExtensionTypes(context_, other_types_));
}

void BatchBuilder::AppendReadable(duck::DataChunk& rows) {
  if (!batch_) Begin(rows.size());
  if (batch_->appender) {
    duck::DataChunk others;
    others.InitializeEmpty(other_types_);
    others.ReferenceColumns(rows, others_);
    other_bytes_ += ArrowBytes(others);
    batch_->appender->Append(others, 0, rows.size(), rows.size());
  }
  bytes_ = other_bytes_;
  for (size_t i = 0; i < plain_.size(); ++i) {
    batch_->plain[i].Append(rows.data[plain_[i]], rows.size(), rows_expected_);
    bytes_ += batch_->plain[i].bytes();
  }
  rows_ += rows.size();
  if (rows_ < STANDARD_VECTOR_SIZE) return;
  const size_t rows_when_full = std::min(kBatchRowsMax, kBatchBytesMax * rows_ / (bytes_ + 1));
  rows_expected_ = rows_when_full + STANDARD_VECTOR_SIZE;
}

bool BatchBuilder::full() const { return rows_ >= kBatchRowsMax || bytes_ >= kBatchBytesMax; }

std::unique_ptr<duck::ArrowArrayWrapper> BatchBuilder::Finish() {
  batch_->columns.resize(types_.size());
  for (size_t i = 0; i < plain_.size(); ++i) batch_->columns[plain_[i]] = batch_->plain[i].Finish();
  if (batch_->appender) batch_->others.arrow_array = batch_->appender->Finalize();
  batch_->appender.reset();
  for (size_t i = 0; i < others_.size(); ++i) {
    batch_->columns[others_[i]] = batch_->others.arrow_array.children[i];
  }
  auto finished = std::make_unique<duck::ArrowArrayWrapper>();
  ArrowArray& array = finished->arrow_array = {};
  array.length = static_cast<int64_t>(rows_);
  array.n_buffers = 1;
  array.buffers = &batch_->validity;
  array.n_children = std::ssize(batch_->columns);
  array.children = batch_->columns.data();
  array.private_data = batch_.release();
  array.release = [](ArrowArray* released) {
    const std::unique_ptr<Batch> owner(static_cast<Batch*>(released->private_data));
    released->release = nullptr;
  };
  last_rows_ = std::exchange(rows_, 0);
  bytes_ = other_bytes_ = 0;
  return finished;
}

}  // namespace lacuna::query
