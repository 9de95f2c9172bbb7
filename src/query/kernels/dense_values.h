// A vector of any kind as a plain array, so that a loop over it needs no branch and no lookup.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

#include "query/duck.h"

namespace lacuna::query {

// A null row holds the value 1, on which no arithmetic fails. It may point into `vector`.
template <typename T>
class DenseValues {
 public:
  // NOLINTNEXTLINE(*-member-init): the arrays are filled where they are used
  DenseValues(duck::Vector& vector, size_t count) : count_(count) {
    duck::UnifiedVectorFormat format;
    vector.ToUnifiedFormat(count, format);
    const auto* const data = reinterpret_cast<const T*>(format.data);
    const duck::sel_t* const places = format.sel->data();
    const uint64_t* const valid = format.validity.GetData();
    if (vector.GetVectorType() == duck::VectorType::FLAT_VECTOR && valid == nullptr) {
      values_ = data;
    } else if (places == nullptr) {
      std::copy_n(data, count, own_.begin());
      if (valid != nullptr) std::copy_n(valid, words(), valid_.begin());
    } else if (valid == nullptr) {
      for (size_t row = 0; row < count; ++row) own_[row] = data[places[row]];
    } else {
      Gather(data, places, valid);
    }
    if (valid != nullptr) FillNulls();
  }
  DenseValues(const DenseValues&) = delete;
  DenseValues& operator=(const DenseValues&) = delete;

  const T* data() const { return values_; }
  bool has_nulls() const { return has_nulls_; }
  bool IsValid(size_t row) const { return !has_nulls_ || ((valid_[row / 64] >> (row % 64)) & 1); }

  // Makes the same rows of the flat `out` null.
  void AddNullsTo(duck::Vector& out) const {
    if (!has_nulls_) return;
    duck::ValidityMask& mask = duck::FlatVector::Validity(out);
    if (mask.AllValid()) mask.Initialize(std::max<size_t>(mask.Capacity(), count_));
    for (size_t word = 0; word < words(); ++word) mask.GetData()[word] &= valid_[word];
  }

 private:
  size_t words() const { return (count_ + 63) / 64; }

  void Gather(const T* data, const duck::sel_t* places, const uint64_t* valid) {
    for (size_t first = 0; first < count_; first += 64) {
      uint64_t bits = 0;
      for (size_t row = std::min(first + 64, count_); row-- > first;) {
        const duck::sel_t place = places[row];
        own_[row] = data[place];
        bits = (bits * 2) + ((valid[place / 64] >> (place % 64)) & 1);
      }
      valid_[first / 64] = bits;
    }
  }

  void FillNulls() {
    if (count_ % 64 != 0) valid_[count_ / 64] |= ~uint64_t{0} << (count_ % 64);
    for (size_t word = 0; word < words(); ++word) {
      for (uint64_t nulls = ~valid_[word]; nulls != 0; nulls &= nulls - 1) {
        own_[(word * 64) + std::countr_zero(nulls)] = T{1};
        has_nulls_ = true;
      }
    }
  }

  const size_t count_;
  std::array<T, STANDARD_VECTOR_SIZE> own_;
  std::array<uint64_t, STANDARD_VECTOR_SIZE / 64> valid_;
  const T* values_ = own_.data();
  bool has_nulls_ = false;
};

// Whether DenseValues can hold so many rows. A cast of a list's items can have more.
inline bool FitsDenseValues(size_t count) { return count <= STANDARD_VECTOR_SIZE; }

// Makes `out` flat and free of nulls, and gives its values.
template <typename T>
T* StartFlat(duck::Vector& out) {
  out.SetVectorType(duck::VectorType::FLAT_VECTOR);
  duck::FlatVector::Validity(out).Reset(duck::FlatVector::Validity(out).Capacity());
  return reinterpret_cast<T*>(out.GetData());
}

// Calls `use` with a zero of the C++ type, for the types that kernels take. Otherwise gives false.
bool WithKernelType(const duck::LogicalType& type, const auto& use) {
  if (!type.IsNumeric() || type.HasAlias()) return false;
  switch (type.InternalType()) {
    case duck::PhysicalType::INT32:
      return use(int32_t{});
    case duck::PhysicalType::INT64:
      return use(int64_t{});
    case duck::PhysicalType::DOUBLE:
      return use(double{});
    default:
      return false;
  }
}

}  // namespace lacuna::query
