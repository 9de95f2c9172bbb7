#include "query/types/file_types.h"

#include <unordered_map>

#include "duckdb/common/extra_type_info.hpp"
#include "duckdb/common/type_visitor.hpp"

namespace lacuna::query {
namespace {

using duckdb::LogicalType;
using duckdb::LogicalTypeId;

LogicalType Aliased(const char* alias, LogicalTypeId id = LogicalTypeId::TIMESTAMP_NS) {
  LogicalType type(id);
  type.SetAlias(alias);
  return type;
}

// The parser leaves most names unresolved, as types of the user's own.
LogicalType ResolveName(const LogicalType& type) {
  if (type.id() == LogicalTypeId::TIMESTAMP_NS) return LocalNanosType();
  if (type.id() == LogicalTypeId::TIME_NS) return TimeNanosType();
  if (type.id() != LogicalTypeId::USER) return type;
  const std::string& name = duckdb::UserType::GetTypeName(type);
  if (name == "TIMESTAMPTZ_NS") return ZonedNanosType();
  if (name == "DURATION") return DurationType();
  if (name == "JSON") return LogicalType::JSON();
  if (name == "NULL") return LogicalType::SQLNULL;
  throw duckdb::InvalidInputException("Unknown column type %s", name);
}

}  // namespace

const LogicalType& LocalNanosType() {
  static const LogicalType type = Aliased("TIMESTAMP_NS");
  return type;
}

const LogicalType& ZonedNanosType() {
  static const LogicalType type = Aliased("TIMESTAMPTZ_NS");
  return type;
}

const LogicalType& TimeNanosType() {
  static const LogicalType type = Aliased("TIME_NS", LogicalTypeId::TIME_NS);
  return type;
}

const LogicalType& DurationType() {
  static const LogicalType type = Aliased("DURATION");
  return type;
}

std::string TypeText(const LogicalType& type) { return type.ToString(); }

LogicalType ParseType(const std::string& text) {
  // Every query asks for the type of every column, and parsing one takes some 20 microseconds.
  constexpr size_t kRememberedMax = 256;
  thread_local std::unordered_map<std::string, LogicalType> remembered;
  if (const auto known = remembered.find(text); known != remembered.end()) return known->second;
  if (remembered.size() >= kRememberedMax) remembered.clear();
  const LogicalType parsed = duckdb::TransformStringToLogicalType(text);
  return remembered[text] = duckdb::TypeVisitor::VisitReplace(parsed, ResolveName);
}

bool HasBounds(const LogicalType& type) {
  switch (type.id()) {
    case LogicalTypeId::BOOLEAN:
    case LogicalTypeId::TINYINT:
    case LogicalTypeId::SMALLINT:
    case LogicalTypeId::INTEGER:
    case LogicalTypeId::BIGINT:
    case LogicalTypeId::UTINYINT:
    case LogicalTypeId::USMALLINT:
    case LogicalTypeId::UINTEGER:
    case LogicalTypeId::UBIGINT:
    case LogicalTypeId::DECIMAL:
    case LogicalTypeId::FLOAT:
    case LogicalTypeId::DOUBLE:
    case LogicalTypeId::DATE:
    case LogicalTypeId::TIME:
    case LogicalTypeId::TIME_NS:
    case LogicalTypeId::TIMESTAMP:
    case LogicalTypeId::TIMESTAMP_TZ:
    case LogicalTypeId::TIMESTAMP_NS:
    case LogicalTypeId::VARCHAR:
    case LogicalTypeId::BLOB:
      return true;
    default:
      return false;
  }
}

}  // namespace lacuna::query
