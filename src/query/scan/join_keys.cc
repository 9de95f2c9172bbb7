#include "query/scan/join_keys.h"

#include <algorithm>
#include <thread>
#include <unordered_map>

#include "duckdb/planner/expression/bound_comparison_expression.hpp"
#include "query/prune/key_set.h"
#include "query/scan/key_numbers.h"
#include "query/types/bound_values.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::ExpressionType;

// Watching keeps eight bytes a row, and the keys of a larger side seldom rule much out.
constexpr size_t kRowsWatchedMax = size_t{4} << 20;
// Each row group is tested against every row, so beyond this many the keys are taken one by one.
constexpr size_t kAlternativesMax = 1024;
constexpr size_t kAlternativesWatchedMax = 16 * kAlternativesMax;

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

// The values that the build side has for one comparison.
class JoinKeys::Column {
 public:
  explicit Column(const KeyComparison& key)
      : key_(key),
        integers_(KeySet::Takes(key.scanned->return_type)),
        numbers_(duck::Allocator::DefaultAllocator()) {}

  void Observe(duck::DataChunk& values, size_t column) {
    if (integers_) {
      NoteIntegers(values.data[column], values.size());
      return;
    }
    if (listed_.size() > kListedKeysMax) return;
    const auto note = [&](std::string_view key, size_t row) {
      const uint32_t number = numbers_.Add(key);
      if (number == listed_.size()) listed_.push_back(values.GetValue(column, row));
      return number;
    };
    const auto read = readers_[std::this_thread::get_id()].Read(values, column, column + 1, note);
    has_null_ |= std::ranges::find(read, kNoKey) != read.end();
  }

  // Null if there were too many.
  ExpressionPtr ToCondition() {
    if (listed_.size() > kListedKeysMax) return nullptr;
    duck::vector<ExpressionPtr> ways;
    if (has_null_ && MatchesNull(key_))
      ways.push_back(Compare(key_, duck::Value(key_.scanned->return_type)));
    if (!listed_.empty()) ways.push_back(MatchesAny(key_, listed_));
    if (!pieces_.empty() || set_) ways.push_back(MatchesIntegers());
    return AnyOf(std::move(ways));
  }

 private:
  void NoteIntegers(duck::Vector& values, size_t count) {
    duck::UnifiedVectorFormat data;
    values.ToUnifiedFormat(count, data);
    std::vector<int64_t> piece(count);
    KeySet::Widen(data, values.GetType().InternalType(), count, piece.data());
    if (!data.validity.AllValid()) {
      size_t kept = 0;
      for (size_t row = 0; row < count; ++row) {
        if (data.validity.RowIsValid(data.sel->get_index(row))) piece[kept++] = piece[row];
      }
      has_null_ |= kept < count;
      piece.resize(kept);
    }
    if (!piece.empty()) pieces_.push_back(std::move(piece));
  }

  ExpressionPtr MatchesIntegers() {
    if (key_.comparison == ExpressionType::COMPARE_EQUAL || MatchesNull(key_)) {
      if (!set_) set_ = std::make_shared<const KeySet>(std::exchange(pieces_, {}));
      return MayBeIn(key_.scanned->Copy(), set_);
    }
    const duck::LogicalType& type = key_.scanned->return_type;
    const auto value = [&](int64_t key) {
      return *ValueAtEnd(type, format::Int128{key} * ScaleOf(type), End::kMin);
    };
    int64_t least = pieces_[0][0];
    int64_t most = least;
    for (const auto& piece : pieces_) {
      least = std::min(least, std::ranges::min(piece));
      most = std::max(most, std::ranges::max(piece));
    }
    return MatchesAny(key_, {value(least), value(most)});
  }

  const KeyComparison& key_;
  const bool integers_;
  bool has_null_ = false;
  std::vector<std::vector<int64_t>> pieces_;  // until they are made into `set_`
  std::shared_ptr<const KeySet> set_;
  // For other types.
  KeyNumbers numbers_;
  std::unordered_map<std::thread::id, KeyReader> readers_;
  duck::vector<duck::Value> listed_;  // by number
};

JoinKeys::JoinKeys(std::vector<KeyComparison> comparisons) : comparisons_(std::move(comparisons)) {
  for (const KeyComparison& key : comparisons_) columns_.push_back(std::make_unique<Column>(key));
  if (comparisons_.size() > 1) rows_.emplace();
}

JoinKeys::~JoinKeys() = default;

bool JoinKeys::Observe(duck::DataChunk& values) {
  const MutexLock lock(mutex_);
  rows_watched_ += values.size();
  if (rows_watched_ > kRowsWatchedMax) {
    columns_.clear();
    return false;
  }
  for (size_t i = 0; i < columns_.size(); ++i) columns_[i]->Observe(values, i);
  if (rows_watched_ > kAlternativesWatchedMax) rows_.reset();
  if (rows_) NoteRows(values);
  return true;
}

void JoinKeys::NoteRows(duck::DataChunk& values) {
  const SortKeys keys(values, 0, values.ColumnCount());
  for (size_t row = 0; row < values.size() && rows_->size() <= kAlternativesMax; ++row) {
    if (!rows_->contains(keys[row])) rows_->emplace(keys[row], ValuesAt(values, row));
  }
  if (rows_->size() > kAlternativesMax) rows_.reset();
}

ExpressionPtr JoinKeys::ToCondition() const {
  if (!saw_all()) return nullptr;
  const MutexLock lock(mutex_);
  duck::vector<ExpressionPtr> all;
  for (const auto& column : columns_) {
    if (ExpressionPtr matches = column->ToCondition()) all.push_back(std::move(matches));
  }
  if (rows_) {
    std::vector<KeyRow> rows;
    rows.reserve(rows_->size());
    for (const auto& [key, row] : *rows_) rows.push_back(row);
    all.push_back(MatchesAnyOf(comparisons_, std::move(rows)));
  }
  return all.empty() ? nullptr : AllOf(std::move(all));
}

}  // namespace lacuna::query
