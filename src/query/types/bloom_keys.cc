#include "query/types/bloom_keys.h"

#include "format/bloom.h"
#include "query/types/integer_types.h"

namespace lacuna::query {
namespace {

using duck::LogicalTypeId;

bool IsWhole(const duck::LogicalType& type) {
  if (type.id() == LogicalTypeId::DECIMAL) return duck::DecimalType::GetScale(type) == 0;
  return type.IsIntegral() && type.id() != LogicalTypeId::UHUGEINT;
}

uint64_t KeyOf(const duck::string_t& text) {
  return format::BloomKey({text.GetData(), text.GetSize()});
}
uint64_t KeyOf(const duck::hugeint_t& number) {
  return format::BloomKey((format::Int128{number.upper} << 64U) | number.lower);
}
uint64_t KeyOf(std::integral auto number) { return format::BloomKey(format::Int128{number}); }

}  // namespace

bool HasBloomKeys(const duck::LogicalType& type) {
  if (type.HasAlias()) return false;
  if (type.id() == LogicalTypeId::VARCHAR) return duck::StringType::GetCollation(type).empty();
  return IsWhole(type) || type.id() == LogicalTypeId::BLOB || type.id() == LogicalTypeId::UUID;
}

bool ShareBloomKeys(const duck::LogicalType& stored, const duck::LogicalType& read) {
  return HasBloomKeys(stored) && HasBloomKeys(read) &&
         (stored == read || (IsWhole(stored) && IsWhole(read)));
}

void AppendBloomKeys(duck::Vector& values, size_t count, std::vector<uint64_t>& keys) {
  duck::UnifiedVectorFormat data;
  values.ToUnifiedFormat(count, data);
  const auto append = [&]<typename T>(T) {
    const auto* stored = reinterpret_cast<const T*>(data.data);
    for (size_t row = 0; row < count; ++row) {
      const size_t index = data.sel->get_index(row);
      if (data.validity.RowIsValid(index)) keys.push_back(KeyOf(stored[index]));
    }
  };
  switch (const duck::PhysicalType type = values.GetType().InternalType()) {
    case duck::PhysicalType::VARCHAR:
      return append(duck::string_t(""));
    case duck::PhysicalType::INT128:
      return append(duck::hugeint_t(0));
    default:
      return WithIntegerType(type, append);
  }
}

}  // namespace lacuna::query
