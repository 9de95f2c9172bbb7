#include "query/pages/column_decoder.h"

#include <algorithm>
#include <utility>

#include "duckdb/planner/filter/conjunction_filter.hpp"
#include "query/simd/nulls.h"

namespace lacuna::query {
namespace {

// A dictionary is tested once a filter has been given a row for every so many of its entries.
constexpr uint64_t kEntriesPerRowTested = 32;

// Whether it gives the same verdict on a value each time.
bool IsSettled(const duck::TableFilter& filter) {
  using enum duck::TableFilterType;
  const duck::TableFilterType type = filter.filter_type;
  if (type != CONJUNCTION_AND && type != CONJUNCTION_OR)
    return type == CONSTANT_COMPARISON || type == IS_NULL || type == IS_NOT_NULL ||
           type == EXPRESSION_FILTER;
  return std::ranges::all_of(static_cast<const duck::ConjunctionFilter&>(filter).child_filters,
                             [](const auto& child) { return IsSettled(*child); });
}

// Lists those of `rows` whose codes pass. With no `rows`, all `count` are tested.
size_t KeepByCodes(const duck::sel_t* rows, size_t count, const uint32_t* codes,
                   const uint8_t* passes, duck::sel_t* kept) {
  if (rows == nullptr) {
    std::array<uint8_t, STANDARD_VECTOR_SIZE> truth;
#pragma GCC unroll 8
    for (size_t row = 0; row < count; ++row) truth[row] = passes[codes[row]];
    return simd::ListRows({truth.data(), count}, kept);
  }
  size_t left = 0;
#pragma GCC unroll 4
  for (const duck::sel_t row : std::span(rows, count)) {
    kept[left] = row;
    left += passes[codes[row]];
  }
  return left;
}

}  // namespace

void ColumnDecoder::Reset() {
  engine_ = nullptr;
  reads_pages_ = false;
  row_ = engines_row_ = 0;
  verdicts_ = {};
}

void ColumnDecoder::Offer(duck::Allocator& allocator, std::string_view chunk, uint8_t codec,
                          uint64_t serial) {
  if (!pages_) pages_ = std::make_unique<PageReader>(allocator);
  reads_pages_ = pages_->Open(*engine_, chunk, codec, serial);
}

bool ColumnDecoder::ReadPages(size_t count, duck::Vector& out) {
  if (!reads_pages_) return false;
  reads_pages_ = pages_->Read(row_, count, out);
  if (reads_pages_) {
    row_ += count;
  } else {
    duck::FlatVector::Validity(out).Reset();
  }
  return reads_pages_;
}

duck::ColumnReader& ColumnDecoder::EngineFor(size_t count) {
  if (row_ > engines_row_) engine_->Skip(row_ - engines_row_);
  engines_row_ = row_ += count;
  defines_ = {};
  repeats_ = {};
  return *engine_;
}

bool ColumnDecoder::Read(size_t count, duck::Vector& out) {
  return ReadPages(count, out) ||
         EngineFor(count).Read(count, defines_.data(), repeats_.data(), out) == count;
}

void ColumnDecoder::Select(size_t count, duck::Vector& out, const duck::SelectionVector& passed,
                           size_t passed_count) {
  if (ReadPages(count, out)) return;
  EngineFor(count).Select(count, defines_.data(), repeats_.data(), out, passed, passed_count);
}

void ColumnDecoder::TestEntries(duck::TableFilterState& state) {
  duck::Vector* entries = IsSettled(*verdicts_.filter) ? pages_->Dictionary() : nullptr;
  if (entries == nullptr) return;
  const size_t count = pages_->entry_count() + 1;
  duck::SelectionVector passed;
  duck::idx_t passed_count = count;
  try {
    duck::ColumnReader::ApplyFilter(*entries, *verdicts_.filter, state, count, passed,
                                    passed_count);
  } catch (const std::runtime_error&) {
    return;  // It may never be given a row with the entry that it failed on.
  }
  verdicts_.passes.resize(count);
  for (size_t i = 0; i < passed_count; ++i) verdicts_.passes[passed.get_index(i)] = 1;
  verdicts_.any_passes = passed_count > 0;
}

size_t ColumnDecoder::Filter(size_t count, duck::Vector& out, const duck::TableFilter& filter,
                             duck::TableFilterState& state, duck::SelectionVector& passed,
                             size_t passed_count, bool is_first_filter) {
  const bool is_coded = reads_pages_ && pages_->IsCoded(row_ + count);
  if (is_coded) {
    if (verdicts_.filter != &filter) verdicts_ = {&filter};
    verdicts_.rows_tested += passed_count;
    if (verdicts_.rows_tested * kEntriesPerRowTested >= pages_->entry_count() &&
        !std::exchange(verdicts_.was_tried, true)) {
      TestEntries(state);
    }
  }
  const bool has_verdicts = is_coded && !verdicts_.passes.empty();
  if (has_verdicts && !verdicts_.any_passes) {
    Skip(count);
    return 0;
  }
  duck::idx_t left = passed_count;
  if (!ReadPages(count, out)) {
    EngineFor(count).Filter(count, defines_.data(), repeats_.data(), out, filter, state, passed,
                            left, is_first_filter);
  } else if (!has_verdicts) {
    duck::ColumnReader::ApplyFilter(out, filter, state, count, passed, left);
  } else {
    duck::SelectionVector kept(passed_count);
    left = KeepByCodes(passed.data(), passed_count, pages_->codes(), verdicts_.passes.data(),
                       kept.data());
    if (left < passed_count) passed.Initialize(kept);
  }
  return left;
}

}  // namespace lacuna::query
