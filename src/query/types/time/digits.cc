#include "query/types/time/digits.h"

#include "duckdb/common/vector_operations/binary_executor.hpp"
#include "query/types/file_types.h"

namespace lacuna::query {

using duck::BinaryExecutor;
using duck::idx_t;
using duck::LogicalType;
using duck::LogicalTypeId;
using duck::Vector;

std::array<LogicalType, 2> NanoTimestampTypes() { return {LocalNanosType(), ZonedNanosType()}; }

std::array<LogicalType, 4> NanoTypes() {
  return {LocalNanosType(), ZonedNanosType(), TimeNanosType(), DurationType()};
}

bool IsNanos(const LogicalType& type) {
  return type.id() == LogicalTypeId::TIMESTAMP_NS || type.id() == LogicalTypeId::TIME_NS;
}

LogicalType MicroType(const LogicalType& type) {
  if (!IsNanos(type)) return type;
  if (type.id() == LogicalTypeId::TIME_NS) return LogicalType::TIME;
  if (type == DurationType()) return LogicalType::INTERVAL;
  return type == ZonedNanosType() ? LogicalType::TIMESTAMP_TZ : LogicalType::TIMESTAMP;
}

const LogicalType* NanoType(const LogicalType& type) {
  switch (MicroType(type).id()) {
    case LogicalTypeId::TIMESTAMP_SEC:
    case LogicalTypeId::TIMESTAMP_MS:
    case LogicalTypeId::TIMESTAMP:
      return &LocalNanosType();
    case LogicalTypeId::TIMESTAMP_TZ:
      return &ZonedNanosType();
    case LogicalTypeId::TIME:
      return &TimeNanosType();
    case LogicalTypeId::INTERVAL:
      return &DurationType();
    default:
      return nullptr;
  }
}

void JoinVectors(Vector& micros, Vector& nanos, Vector& result, idx_t count) {
  BinaryExecutor::Execute<int64_t, int64_t, int64_t>(
      micros, nanos, result, count,
      [](int64_t time, int64_t original) { return JoinDigits(time, LastDigits(original)); });
}

}  // namespace lacuna::query
