#include "query/inspect/value_sets.h"

#include <algorithm>

#include "format/value_set.h"

namespace lacuna::query {
namespace {

constexpr size_t kRecentMax = 16384;

}  // namespace

void ValueGatherer::Add(duckdb::Vector& values, size_t count) {
  if (too_many_ || values.GetType() != duckdb::LogicalType::VARCHAR) return;
  // A tiny file should not pay for a large table.
  if (recent_.empty()) recent_.resize(count < STANDARD_VECTOR_SIZE ? 64 : kRecentMax);
  duckdb::UnifiedVectorFormat data;
  values.ToUnifiedFormat(count, data);
  const auto* texts = duckdb::UnifiedVectorFormat::GetData<duckdb::string_t>(data);
  for (size_t row = 0, last = SIZE_MAX; row < count; ++row) {
    const size_t index = data.sel->get_index(row);
    if (std::exchange(last, index) == index || !data.validity.RowIsValid(index)) continue;
    const uint32_t hash = format::HashForValueSet({texts[index].GetData(), texts[index].GetSize()});
    const uint64_t mark = uint64_t{hash} + 1;
    if (std::exchange(recent_[hash & (recent_.size() - 1)], mark) != mark) hashes_.push_back(hash);
  }
  if (hashes_.size() > 4 * format::kValueSetValuesMax) Tidy();
}

void ValueGatherer::Add(const ValueGatherer& other) {
  too_many_ = too_many_ || other.too_many_;
  hashes_.insert(hashes_.end(), other.hashes_.begin(), other.hashes_.end());
  Tidy();
}

void ValueGatherer::Tidy() {
  std::ranges::sort(hashes_);
  hashes_.erase(std::ranges::unique(hashes_).begin(), hashes_.end());
  too_many_ = too_many_ || hashes_.size() > format::kValueSetValuesMax;
  if (too_many_) hashes_.clear();
}

std::string ValueGatherer::Finish(uint64_t rows) && {
  Tidy();
  // Bounds say as much of one or two values.
  if (hashes_.size() <= 2 || hashes_.size() * format::kValueSetRowsPerValueMin > rows) return "";
  return format::EncodeValueSet(std::move(hashes_));
}

}  // namespace lacuna::query
