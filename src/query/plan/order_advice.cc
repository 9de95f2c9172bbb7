#include "query/plan/order_advice.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "duckdb/parser/keyword_helper.hpp"
#include "format/rows/row_group_size.h"
#include "format/value_set.h"
#include "query/scan/braids.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

constexpr int kSlices = 64;
constexpr long double kSpanMax = 1e37L;
constexpr double kSparedMin = 0.75;

// The bounds of one of equal parts of a range of numbers.
template <typename T>
std::optional<format::Bounds> SliceOf(const format::Bounds& whole, int slice) {
  const T* low = whole.min ? std::get_if<T>(&*whole.min) : nullptr;
  const T* high = whole.max ? std::get_if<T>(&*whole.max) : nullptr;
  if (low == nullptr || high == nullptr) return std::nullopt;
  const int unit = std::is_same_v<T, double> ? 0 : 1;
  const long double span = static_cast<long double>(*high) - static_cast<long double>(*low) + unit;
  if (std::isnan(span) || span > kSpanMax) return std::nullopt;
  const T first = *low + static_cast<T>(span * slice / kSlices);
  const T last = *low + static_cast<T>(span * (slice + 1) / kSlices) - unit;
  return format::Bounds{first, std::max(first, last), false, false, true};
}

// A text takes at least as many bits as it needs to tell it from the others.
double DistinctTexts(const ScanFile& file, uint32_t column, const format::Bounds& bounds) {
  if (const format::ValueSet set(bounds.value_set); set.known())
    return static_cast<double>(set.size());
  const format::Footer& footer = *file.footer;
  double bits = 0;
  for (uint32_t group = 0; group < footer.row_group_count(); ++group) {
    const uint32_t chunk = footer.chunk_index(group, footer.columns()[column].first_leaf);
    bits += 8 * static_cast<double>(footer.chunk_range(chunk).length);
  }
  const auto rows = static_cast<double>(footer.rows());
  return std::min(std::exp2(bits / rows), rows);
}

}  // namespace

OrderAdvisor::OrderAdvisor(duck::ClientContext& context, const ScanShape& shape)
    : shape_(shape), bounds_(shape.slots.size()) {
  for (const auto& [slot, filter] : shape.filters) {
    Consider(context, *filter->ToExpression(*Reference(shape.slots[slot].type, slot)));
  }
  for (const Condition& condition : shape.conditions) Consider(context, *condition);
}

void OrderAdvisor::Consider(duck::ClientContext& context, const duck::Expression& condition) {
  std::set<size_t> slots;
  ForEachReference(condition, [&](size_t slot) { slots.insert(slot); });
  if (slots.size() != 1) return;
  const Slot& slot = shape_.slots[*slots.begin()];
  if (slot.column == nullptr || slot.file_names) return;
  candidates_.push_back(
      {*slots.begin(), CompilePredicate(context, condition), FindListedValues(context, condition)});
}

bool OrderAdvisor::MayMatch(const Candidate& candidate, format::Bounds bounds) {
  bounds_[candidate.slot] = std::move(bounds);
  return candidate.predicate(bounds_).may_be_true;
}

// All the file's rows, unless its present order does little for the condition and a sort would.
double OrderAdvisor::RowsIfSorted(const Candidate& candidate, const ScanFile& file) {
  const format::Column& column = *shape_.slots[candidate.slot].column;
  const auto rows = static_cast<double>(file.footer->rows());
  const std::optional<uint32_t> stored = file.columns[candidate.slot];
  if (!stored) return rows;
  size_t kept = 0;
  for (format::Bounds& group : format::RowGroupBounds(*file.node.file(), *file.footer, column)) {
    kept += MayMatch(candidate, std::move(group)) ? 1 : 0;
  }
  if (kept * 4 < size_t{file.footer->row_group_count()} * 3) return rows;

  const format::Bounds whole = file.node.BoundsOf(column);
  const auto group_rows = static_cast<double>(
      format::DefaultRowGroupRows(file.footer->rows(), file.footer->leaf_count()));
  if (candidate.listed) {
    const auto values = static_cast<double>(candidate.listed->hashes.size());
    return values * (group_rows + (rows / DistinctTexts(file, *stored, whole)));
  }
  int matching = 0;
  for (int slice = 0; slice < kSlices; ++slice) {
    std::optional<format::Bounds> part = SliceOf<format::Int128>(whole, slice);
    if (!part) part = SliceOf<double>(whole, slice);
    matching += !part || MayMatch(candidate, *part) ? 1 : 0;
  }
  return group_rows + (rows * matching / kSlices);
}

void OrderAdvisor::Add(std::span<const RowGroup> row_groups) {
  std::vector<RowGroup> by_file = Unbraided(row_groups);
  std::ranges::stable_sort(by_file, {}, &RowGroup::file);
  row_groups = by_file;
  while (!row_groups.empty()) {
    const std::shared_ptr<const ScanFile> file = row_groups.front().file;
    double rows = 0;
    for (; !row_groups.empty() && row_groups.front().file == file;
         row_groups = row_groups.subspan(1)) {
      rows += static_cast<double>(row_groups.front().rows);
    }
    if (!file) continue;
    rows_ += rows;
    for (Candidate& candidate : candidates_)
      candidate.rows_if_sorted += std::min(rows, RowsIfSorted(candidate, *file));
  }
}

std::optional<std::string> OrderAdvisor::Advice() const {
  const auto best = std::ranges::min_element(candidates_, {}, &Candidate::rows_if_sorted);
  if (best == candidates_.end() || best->rows_if_sorted >= rows_ * (1 - kSparedMin))
    return std::nullopt;
  const std::string& table = shape_.table->root->table;
  const std::string key =
      duck::KeywordHelper::WriteOptionallyQuoted(shape_.slots[best->slot].column->name);
  return std::format(
      "If each file of {0} were sorted by {1}, this query would need about {2}% less of it. Its "
      "publisher can do that with --sort-by, in `lacuna publish` or `lacuna compact`.",
      table, key, static_cast<int>(100 * (1 - (best->rows_if_sorted / rows_))));
}

}  // namespace lacuna::query
