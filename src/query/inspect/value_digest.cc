#include "query/inspect/value_digest.h"

#include <xxhash.h>

#include <array>
#include <bit>
#include <cstring>

namespace lacuna::query {
namespace {

using duckdb::PhysicalType;
using duckdb::UnifiedVectorFormat;
using duckdb::Vector;

template <typename T>
void Append(const T& value, std::string& out) {
  out.append(reinterpret_cast<const char*>(&value), sizeof value);
}

// As bits, since SQL's equality would take one NaN for another, and -0 for 0. A null's place holds
// anything, so it goes as zeros, and its row is noted.
template <size_t kWidth>
void AppendFixed(const UnifiedVectorFormat& values, size_t count, std::string& out) {
  const size_t start = out.size();
  out.resize(start + (count * kWidth));
  char* const rows = out.data() + start;
  std::string nulls;
  for (size_t row = 0; row < count; ++row) {
    const size_t index = values.sel->get_index(row);
    if (values.validity.RowIsValid(index)) {
      if constexpr (kWidth > 0)
        std::memcpy(rows + (row * kWidth), values.data + (index * kWidth), kWidth);
    } else {
      Append(size_t{row}, nulls);
    }
  }
  Append(nulls.size(), out);
  out += nulls;
}

void AppendTexts(const UnifiedVectorFormat& values, size_t count, std::string& out) {
  const auto* texts = UnifiedVectorFormat::GetData<duckdb::string_t>(values);
  for (size_t row = 0; row < count; ++row) {
    const size_t index = values.sel->get_index(row);
    if (!values.validity.RowIsValid(index)) continue;
    // A dictionary may give each row the same long text.
    Append(XXH3_128bits(texts[index].GetData(), texts[index].GetSize()), out);
  }
}

void AppendVector(Vector& vector, size_t count, std::string& out) {
  Append(count, out);
  if (count == 0) return;
  if (vector.GetType().IsNested()) vector.Flatten(count);
  UnifiedVectorFormat values;
  vector.ToUnifiedFormat(count, values);
  const PhysicalType type = vector.GetType().InternalType();
  if (type == PhysicalType::VARCHAR) {
    AppendFixed<0>(values, count, out);
    AppendTexts(values, count, out);
  } else if (type == PhysicalType::STRUCT) {
    AppendFixed<0>(values, count, out);
    for (const auto& field : duckdb::StructVector::GetEntries(vector))
      AppendVector(*field, count, out);
  } else {
    constexpr std::array kByWidth = {&AppendFixed<1>, &AppendFixed<2>, &AppendFixed<4>,
                                     &AppendFixed<8>, &AppendFixed<16>};
    kByWidth.at(std::countr_zero(duckdb::GetTypeIdSize(type)))(values, count, out);
  }
  if (type == PhysicalType::LIST) {
    AppendVector(duckdb::ListVector::GetEntry(vector), duckdb::ListVector::GetListSize(vector),
                 out);
  }
}

}  // namespace

void AddToDigest(Vector& values, size_t count, std::string& digest) {
  std::string bytes = digest;
  AppendVector(values, count, bytes);
  digest.clear();
  Append(XXH3_128bits(bytes.data(), bytes.size()), digest);
}

}  // namespace lacuna::query
