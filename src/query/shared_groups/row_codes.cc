#include "query/shared_groups/row_codes.h"

#include <algorithm>

#include "query/order/ordinals.h"

namespace lacuna::query {
namespace {

using duck::DictionaryVector;
using duck::PhysicalType;

// Integers lie within this, so that a range with its margins can't overflow.
constexpr int64_t kIntegerMax = int64_t{1} << 61;

std::string NameOfConstant(duck::Vector& column) {
  if (duck::ConstantVector::IsNull(column)) return "null";
  const PhysicalType type = column.GetType().InternalType();
  if (type == PhysicalType::VARCHAR)
    return "=" + duck::ConstantVector::GetData<duck::string_t>(column)->GetString();
  return std::string("=").append(duck::const_char_ptr_cast(column.GetData()),
                                 duck::GetTypeIdSize(type));
}

bool IsSmallInteger(const duck::LogicalType& type) {
  const PhysicalType stored = type.InternalType();
  return stored == PhysicalType::BOOL ||
         (duck::TypeIsInteger(stored) && duck::GetTypeIdSize(stored) <= sizeof(int64_t));
}

}  // namespace

bool RowCodes::Survey(duck::Vector& column, size_t count, Seen& seen) {
  Digit& digit = seen.digit;
  seen.places = nullptr;
  digit.least = 0;
  digit.has_null = false;
  if (column.GetVectorType() == duck::VectorType::CONSTANT_VECTOR) {
    digit.dictionary = NameOfConstant(column);
    digit.range = 1;
    return true;
  }
  if (column.GetVectorType() == duck::VectorType::DICTIONARY_VECTOR &&
      DictionaryVector::DictionarySize(column).IsValid() &&
      !DictionaryVector::DictionaryId(column).empty() &&
      DictionaryVector::SelVector(column).IsSet()) {
    digit.dictionary.assign("#").append(DictionaryVector::DictionaryId(column));
    digit.range = DictionaryVector::DictionarySize(column).GetIndex();
    seen.places = DictionaryVector::SelVector(column).data();
    return true;
  }
  if (!IsSmallInteger(column.GetType())) return false;
  digit.dictionary.clear();
  column.ToUnifiedFormat(count, seen.format);
  ToOrdinals(seen.format, column.GetType(), count, /*descending=*/false, seen.integers.data());
  int64_t least = INT64_MAX;
  int64_t most = INT64_MIN;
  const bool all_valid = seen.format.validity.AllValid();
  for (size_t row = 0; row < count; ++row) {
    if (!all_valid && !seen.format.validity.RowIsValid(seen.format.sel->get_index(row))) {
      digit.has_null = true;
      continue;
    }
    least = std::min(least, seen.integers[row]);
    most = std::max(most, seen.integers[row]);
  }
  if (least > most) least = most = 0;
  if (least < -kIntegerMax || most > kIntegerMax || most - least > kIntegerMax) return false;
  digit.least = least;
  digit.range = static_cast<uint64_t>(most - least) + 1 + uint64_t{digit.has_null};
  return true;
}

bool RowCodes::Covers(const Digit& digit, const Digit& needed) {
  if (digit.dictionary != needed.dictionary) return false;
  if (!digit.dictionary.empty()) return digit.range == needed.range;
  const auto end = [](const Digit& one) {
    return one.least + static_cast<int64_t>(one.range - uint64_t{one.has_null});
  };
  return digit.least <= needed.least && end(needed) <= end(digit) &&
         (digit.has_null || !needed.has_null);
}

// A range of integers gets a margin of its own width on each side, so that it soon stops changing.
bool RowCodes::MakeScheme() {
  range_ = 1;
  for (size_t c = 0; c < seen_.size(); ++c) {
    const bool had_null = scheme_[c].has_null;
    Digit& digit = scheme_[c] = seen_[c].digit;
    if (digit.dictionary.empty()) {
      const uint64_t width = digit.range - uint64_t{digit.has_null} - 1;
      digit.has_null |= had_null;
      digit.least -= static_cast<int64_t>(width);
      digit.range = (3 * width) + 1 + uint64_t{digit.has_null};
    }
    if (__builtin_mul_overflow(range_, digit.range, &range_)) return false;
  }
  return true;
}

void RowCodes::AddDigits(const Seen& seen, const Digit& digit, size_t count) {
  const uint64_t range = digit.range;
  if (range == 1) return;
  uint64_t* const codes = codes_.data();
  if (const duck::sel_t* const places = seen.places) {
    for (size_t row = 0; row < count; ++row) codes[row] = (codes[row] * range) + places[row];
    return;
  }
  const auto least = static_cast<uint64_t>(digit.least);
  const bool all_valid = !seen.digit.has_null;
  for (size_t row = 0; row < count; ++row) {
    const bool is_valid =
        all_valid || seen.format.validity.RowIsValid(seen.format.sel->get_index(row));
    const uint64_t own = is_valid ? static_cast<uint64_t>(seen.integers[row]) - least : range - 1;
    codes[row] = (codes[row] * range) + own;
  }
}

RowCodes::Outcome RowCodes::Read(std::span<duck::Vector> columns, size_t count) {
  if (seen_.size() != columns.size()) {
    seen_ = std::vector<Seen>(columns.size());
    scheme_.resize(columns.size());
  }
  bool is_same = std::exchange(has_scheme_, false);
  for (size_t c = 0; c < columns.size(); ++c) {
    if (!Survey(columns[c], count, seen_[c])) return Outcome::kNoCodes;
    is_same = is_same && Covers(scheme_[c], seen_[c].digit);
  }
  if (!is_same && !MakeScheme()) return Outcome::kNoCodes;
  has_scheme_ = true;
  std::fill_n(codes_.begin(), count, 0);
  for (size_t c = 0; c < columns.size(); ++c) AddDigits(seen_[c], scheme_[c], count);
  return is_same ? Outcome::kSameScheme : Outcome::kNewScheme;
}

}  // namespace lacuna::query
