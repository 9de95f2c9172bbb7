#include "query/scan/join_keys.h"

#include <algorithm>
#include <unordered_map>

#include "duckdb/planner/expression/bound_comparison_expression.hpp"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::ExpressionType;

constexpr size_t kRowsMax = 8192;
// Watching costs about as much as building the join's hash table, so it ends on a large side.
constexpr size_t kRowsWatchedMax = size_t{4} << 20;
// Each row group is tested against every row, so beyond this many the keys are taken one by one.
constexpr size_t kAlternativesMax = 1024;

bool MatchesNull(const KeyComparison& key) {
  return key.comparison == ExpressionType::COMPARE_NOT_DISTINCT_FROM;
}

ExpressionPtr Compare(const KeyComparison& key, const duck::Value& value) {
  return duck::make_uniq<duck::BoundComparisonExpression>(key.comparison, key.scanned->Copy(),
                                                          Constant(value));
}

// What one comparison needs in order to hold for some row.
ExpressionPtr MatchesAny(const KeyComparison& key, duck::vector<duck::Value> values) {
  if (key.comparison == ExpressionType::COMPARE_EQUAL) return IsIn(key.scanned->Copy(), values);
  if (MatchesNull(key)) {
    duck::vector<ExpressionPtr> ways;
    const auto null = std::ranges::find_if(values, &duck::Value::IsNull);
    if (null != values.end()) ways.push_back(Compare(key, *null));
    ways.push_back(IsIn(key.scanned->Copy(), values));
    return AnyOf(std::move(ways));
  }
  const bool below = key.comparison == ExpressionType::COMPARE_LESSTHAN ||
                     key.comparison == ExpressionType::COMPARE_LESSTHANOREQUALTO;
  const auto [least, most] = std::minmax_element(values.begin(), values.end());
  return Compare(key, below ? *most : *least);
}

}  // namespace

ExpressionPtr MatchesAnyOf(const std::vector<KeyComparison>& comparisons,
                           std::vector<KeyRow> rows) {
  for (size_t k = 0; k < comparisons.size(); ++k) {
    if (MatchesNull(comparisons[k])) continue;
    std::erase_if(rows, [&](const KeyRow& row) { return row[k].IsNull(); });
  }
  if (rows.empty()) return AnyOf({});
  duck::vector<ExpressionPtr> all;
  for (size_t k = 0; k < comparisons.size(); ++k) {
    duck::vector<duck::Value> values;
    for (const KeyRow& row : rows) values.push_back(row[k]);
    all.push_back(MatchesAny(comparisons[k], std::move(values)));
  }
  if (comparisons.size() > 1 && rows.size() <= kAlternativesMax) {
    // Keeps a few windows of time from becoming one that spans them all.
    duck::vector<ExpressionPtr> any;
    for (const KeyRow& row : rows) {
      duck::vector<ExpressionPtr> match;
      for (size_t k = 0; k < row.size(); ++k) match.push_back(Compare(comparisons[k], row[k]));
      any.push_back(AllOf(std::move(match)));
    }
    all.push_back(AnyOf(std::move(any)));
  }
  return AllOf(std::move(all));
}

bool JoinKeys::Observe(duck::DataChunk& values) {
  const SortKeys keys(values, 0, values.ColumnCount());
  std::unordered_map<std::string_view, size_t> distinct;
  for (size_t row = 0; row < values.size(); ++row) distinct.try_emplace(keys[row], row);
  const std::lock_guard lock(mutex_);
  for (const auto& [key, row] : distinct) {
    if (!rows_.contains(key)) rows_.emplace(key, ValuesAt(values, row));
  }
  rows_watched_ += values.size();
  return rows_.size() <= kRowsMax && rows_watched_ <= kRowsWatchedMax;
}

ExpressionPtr JoinKeys::ToCondition() const {
  if (!saw_all()) return nullptr;
  const std::lock_guard lock(mutex_);
  std::vector<KeyRow> rows;
  rows.reserve(rows_.size());
  for (const auto& [key, row] : rows_) rows.push_back(row);
  return MatchesAnyOf(comparisons_, std::move(rows));
}

}  // namespace lacuna::query
