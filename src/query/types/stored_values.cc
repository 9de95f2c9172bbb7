#include "query/types/stored_values.h"

#include <algorithm>

#include "duckdb/common/vector_operations/vector_operations.hpp"
#include "format/schema.h"
#include "query/duck.h"

namespace lacuna::query {
namespace {

using duck::LogicalType;
using duck::LogicalTypeId;
using duck::PhysicalType;
using duck::Vector;

bool IsTimestamp(const LogicalType& type) {
  return type.id() == LogicalTypeId::TIMESTAMP || type.id() == LogicalTypeId::TIMESTAMP_TZ ||
         type.id() == LogicalTypeId::TIMESTAMP_NS;
}

LogicalType WithoutZone(const LogicalType& type) {
  return type.id() == LogicalTypeId::TIMESTAMP_TZ ? LogicalTypeId::TIMESTAMP : type.id();
}

// Files count from 1970 in UTC, with a zone or without, so only the unit can change.
void ConvertTimestamps(Vector& stored, Vector& out, size_t count) {
  Vector from(WithoutZone(stored.GetType()), nullptr);
  from.Reinterpret(stored);
  Vector to(WithoutZone(out.GetType()), count);
  duck::VectorOperations::DefaultCast(from, to, count);
  out.Reinterpret(to);
}

void CastThrough(duck::ClientContext& context, Vector& stored, const LogicalType& step, Vector& out,
                 size_t count) {
  Vector between(step, count);
  duck::VectorOperations::DefaultCast(stored, between, count);
  duck::VectorOperations::Cast(context, between, out, count);
}

void ConvertList(duck::ClientContext& context, Vector& stored, Vector& out, size_t count) {
  const size_t size = duck::ListVector::GetListSize(stored);
  duck::ListVector::Reserve(out, size);
  ConvertStored(context, duck::ListVector::GetEntry(stored), duck::ListVector::GetEntry(out), size);
  duck::ListVector::GetEntry(out).Flatten(size);
  duck::ListVector::SetListSize(out, size);
  std::copy_n(duck::ListVector::GetData(stored), count, duck::ListVector::GetData(out));
}

void ConvertStruct(duck::ClientContext& context, Vector& stored, Vector& out, size_t count) {
  const auto& given = duck::StructType::GetChildTypes(stored.GetType());
  const auto& wanted = duck::StructType::GetChildTypes(out.GetType());
  for (size_t i = 0; i < wanted.size(); ++i) {
    Vector& field = *duck::StructVector::GetEntries(out)[i];
    const auto same = std::ranges::find_if(
        given, [&](const auto& own) { return format::SameColumnName(own.first, wanted[i].first); });
    if (same == given.end()) {
      field.Reference(duck::Value(wanted[i].second));
    } else {
      ConvertStored(context, *duck::StructVector::GetEntries(stored)[same - given.begin()], field,
                    count);
    }
    field.Flatten(count);
  }
}

}  // namespace

void ConvertStored(duck::ClientContext& context, Vector& stored, Vector& out, size_t count) {
  const LogicalType& from = stored.GetType();
  const LogicalType& to = out.GetType();
  if (from == to) {
    out.Reference(stored);
  } else if (count == 0) {
    return;
  } else if (!duck::VectorOperations::HasNotNull(stored, count)) {
    out.Reference(duck::Value(to));
  } else if (from.IsNested() && from.InternalType() == to.InternalType()) {
    stored.Flatten(count);
    (to.InternalType() == PhysicalType::LIST ? ConvertList : ConvertStruct)(context, stored, out,
                                                                            count);
    duck::FlatVector::SetValidity(out, duck::FlatVector::Validity(stored));
  } else if (IsTimestamp(from) && IsTimestamp(to)) {
    ConvertTimestamps(stored, out, count);
  } else if (from.id() == LogicalTypeId::TIME_TZ) {
    CastThrough(context, stored, LogicalType::TIME, out, count);
  } else if (from.IsFloating() && to.id() == LogicalTypeId::DECIMAL) {
    // They are whole, and the direct cast would scale them as floats.
    CastThrough(context, stored, LogicalType::BIGINT, out, count);
  } else {
    duck::VectorOperations::Cast(context, stored, out, count);
  }
}

std::optional<std::string> FolderText(const format::FileEntry& file, const format::Column& column) {
  const format::PartitionValue* folder = file.PartitionValueOf(column);
  return folder == nullptr ? std::nullopt : folder->text;
}

}  // namespace lacuna::query
