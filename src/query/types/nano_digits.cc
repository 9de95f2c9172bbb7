#include "query/types/nano_digits.h"

#include "duckdb/common/vector_operations/binary_executor.hpp"
#include "query/types/file_types.h"

namespace lacuna::query {

using duck::BinaryExecutor;
using duck::idx_t;
using duck::LogicalType;
using duck::LogicalTypeId;
using duck::Vector;

bool IsNanos(const LogicalType& type) {
  return type.id() == LogicalTypeId::TIMESTAMP_NS || type.id() == LogicalTypeId::TIME_NS;
}

LogicalType MicroType(const LogicalType& type) {
  if (!IsNanos(type)) return type;
  if (type.id() == LogicalTypeId::TIME_NS) return LogicalType::TIME;
  return type == ZonedNanosType() ? LogicalType::TIMESTAMP_TZ : LogicalType::TIMESTAMP;
}

const LogicalType& NanoType(const LogicalType& micros) {
  if (micros.id() == LogicalTypeId::TIME) return TimeNanosType();
  return micros.id() == LogicalTypeId::TIMESTAMP_TZ ? ZonedNanosType() : LocalNanosType();
}

void JoinVectors(Vector& micros, Vector& nanos, Vector& result, idx_t count) {
  BinaryExecutor::Execute<int64_t, int64_t, int64_t>(
      micros, nanos, result, count,
      [](int64_t time, int64_t original) { return JoinDigits(time, LastDigits(original)); });
}

}  // namespace lacuna::query
