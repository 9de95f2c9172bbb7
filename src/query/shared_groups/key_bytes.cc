#include "query/shared_groups/key_bytes.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <limits>
#include <type_traits>

#include "query/series/widths.h"

// A value of a fixed size is a byte that says whether it is there, and then its bytes, or zeros.
// Text is its length in four bytes, or kNoText, and then its bytes.

namespace lacuna::query {
namespace {

using duck::PhysicalType;
using duck::string_t;

constexpr uint32_t kNoText = UINT32_MAX;

bool IsText(const duck::Vector& column) {
  return column.GetType().InternalType() == PhysicalType::VARCHAR;
}

template <typename T>
void WriteValues(const duck::UnifiedVectorFormat& column, std::span<const duck::sel_t> rows,
                 char** ends) {
  const auto* values = reinterpret_cast<const T*>(column.data);
  for (size_t i = 0; i < rows.size(); ++i) {
    const size_t index = column.sel->get_index(rows[i]);
    const bool is_there = column.validity.RowIsValid(index);
    T value = is_there ? values[index] : T(0);
    if constexpr (std::is_floating_point_v<T>) {
      if (std::isnan(value)) value = std::numeric_limits<T>::quiet_NaN();
    }
    char* const end = ends[i];
    *end = static_cast<char>(is_there);
    std::memcpy(end + 1, &value, sizeof value);
    ends[i] = end + 1 + sizeof value;
  }
}

void WriteTexts(const duck::UnifiedVectorFormat& column, std::span<const duck::sel_t> rows,
                char** ends) {
  const auto* texts = reinterpret_cast<const string_t*>(column.data);
  for (size_t i = 0; i < rows.size(); ++i) {
    const size_t index = column.sel->get_index(rows[i]);
    const bool is_there = column.validity.RowIsValid(index);
    const auto length = is_there ? static_cast<uint32_t>(texts[index].GetSize()) : kNoText;
    char* end = ends[i];
    std::memcpy(end, &length, sizeof length);
    end += sizeof length;
    if (is_there) std::memcpy(end, texts[index].GetData(), length);
    ends[i] = end + (is_there ? length : 0);
  }
}

}  // namespace

bool HasKeyBytes(const duck::LogicalType& type) {
  const PhysicalType stored = type.InternalType();
  // The bytes of a time with a zone, or of a BIT, are not its value.
  if (type.id() == duck::LogicalTypeId::TIME_TZ || type.id() == duck::LogicalTypeId::BIT)
    return false;
  return stored == PhysicalType::VARCHAR || stored == PhysicalType::BOOL ||
         duck::TypeIsNumeric(stored);
}

void KeyBytes::Write(std::span<duck::Vector> columns, size_t count,
                     std::span<const duck::sel_t> rows) {
  if (formats_.size() != columns.size())
    formats_ = std::vector<duck::UnifiedVectorFormat>(columns.size());
  size_t fixed = 0;
  std::fill_n(starts_.begin(), rows.size() + 1, 0);
  for (size_t c = 0; c < columns.size(); ++c) {
    duck::UnifiedVectorFormat& column = formats_[c];
    columns[c].ToUnifiedFormat(count, column);
    if (!IsText(columns[c])) {
      fixed += 1 + duck::GetTypeIdSize(columns[c].GetType().InternalType());
      continue;
    }
    fixed += sizeof(uint32_t);
    const auto* texts = reinterpret_cast<const string_t*>(column.data);
    for (size_t i = 0; i < rows.size(); ++i) {
      const size_t index = column.sel->get_index(rows[i]);
      if (!column.validity.RowIsValid(index)) continue;
      starts_[i + 1] += texts[index].GetSize();
      __builtin_prefetch(texts[index].GetData());
    }
  }
  for (size_t i = 0; i < rows.size(); ++i) starts_[i + 1] += starts_[i] + fixed;
  bytes_.resize(std::max(bytes_.size(), starts_[rows.size()] + sizeof(uint64_t)));
  for (size_t i = 0; i < rows.size(); ++i) ends_[i] = &bytes_[starts_[i]];
  for (size_t c = 0; c < columns.size(); ++c) {
    const auto write = [&]<typename T>(T) { WriteValues<T>(formats_[c], rows, ends_.data()); };
    switch (columns[c].GetType().InternalType()) {
      case PhysicalType::VARCHAR:
        WriteTexts(formats_[c], rows, ends_.data());
        break;
      case PhysicalType::FLOAT:
        write(float{});
        break;
      case PhysicalType::DOUBLE:
        write(double{});
        break;
      default:
        WithWidthOf(columns[c].GetType(), write);
    }
  }
}

void ReadKeyColumn(std::span<const char*> keys, duck::Vector& column) {
  if (IsText(column)) {
    auto* texts = duck::FlatVector::GetData<string_t>(column);
    for (size_t row = 0; row < keys.size(); ++row) {
      uint32_t length = 0;
      std::memcpy(&length, keys[row], sizeof length);
      keys[row] += sizeof length;
      if (length == kNoText) {
        duck::FlatVector::SetNull(column, row, true);
        length = 0;
      }
      texts[row] = string_t(keys[row], length);
      keys[row] += length;
    }
    return;
  }
  WithWidthOf(column.GetType(), [&]<typename T>(T) {
    for (size_t row = 0; row < keys.size(); ++row) {
      if (*keys[row] == 0) duck::FlatVector::SetNull(column, row, true);
      std::memcpy(column.GetData() + (row * sizeof(T)), keys[row] + 1, sizeof(T));
      keys[row] += 1 + sizeof(T);
    }
  });
}

}  // namespace lacuna::query
