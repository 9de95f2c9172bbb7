#include "query/scan/asof_keys.h"

#include <algorithm>
#include <ranges>

#include "base/mutex.h"
#include "duckdb/planner/expression/bound_comparison_expression.hpp"
#include "query/prune/key_set.h"
#include "query/scan/examine.h"
#include "query/scan/tree_walk.h"
#include "query/types/bound_values.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::ExpressionType;
using Moment = AsofKeys::Moment;

constexpr size_t kKeysMax = 32'768;

bool LooksBack(const KeyComparison& time) {
  return time.comparison == ExpressionType::COMPARE_LESSTHAN ||
         time.comparison == ExpressionType::COMPARE_LESSTHANOREQUALTO;
}

bool IsStrict(const KeyComparison& time) {
  return time.comparison == ExpressionType::COMPARE_LESSTHAN ||
         time.comparison == ExpressionType::COMPARE_GREATERTHAN;
}

bool CanSift(const std::vector<KeyComparison>& keys, const KeyComparison& time) {
  return KeySet::Takes(time.scanned->return_type) &&
         std::ranges::all_of(keys, [](const KeyComparison& key) {
           return key.comparison == ExpressionType::COMPARE_EQUAL &&
                  IsOrdered(key.scanned->return_type);
         });
}

// The right row could be the match of a left row at `moment`.
ExpressionPtr Reaches(const KeyComparison& time, const Moment& moment) {
  return duck::make_uniq<duck::BoundComparisonExpression>(time.comparison, time.scanned->Copy(),
                                                          Constant(moment.value));
}

ExpressionPtr AtOrAfter(const KeyComparison& time, const Moment& moment) {
  return duck::make_uniq<duck::BoundComparisonExpression>(
      LooksBack(time) ? ExpressionType::COMPARE_GREATERTHANOREQUALTO
                      : ExpressionType::COMPARE_LESSTHANOREQUALTO,
      time.scanned->Copy(), Constant(moment.value));
}

ExpressionPtr HasKeyOf(const std::vector<KeyComparison>& comparisons, const AsofKeys::Keys& keys) {
  std::vector<KeyRow> rows;
  rows.reserve(keys.size());
  for (const auto& [encoded, key] : keys) rows.push_back(key.values);
  return MatchesAnyOf(comparisons, std::move(rows));
}

// Rows of either side: their keys, then their time.
class Rows {
 public:
  Rows(duck::DataChunk& values, const std::vector<KeyComparison>& keys, const KeyComparison& time)
      : values_(values),
        keys_(values, 0, keys.size()),
        times_(values, keys.size(), keys.size() + 1,
               LooksBack(time) ? duck::OrderType::ASCENDING : duck::OrderType::DESCENDING),
        can_match_(values.size(), true) {
    for (size_t i = 0; i <= keys.size(); ++i) {
      if (i < keys.size() && keys[i].comparison != ExpressionType::COMPARE_EQUAL) continue;
      duck::UnifiedVectorFormat column;
      values.data[i].ToUnifiedFormat(values.size(), column);
      for (size_t row = 0; row < values.size() && !column.validity.AllValid(); ++row) {
        if (!column.validity.RowIsValid(column.sel->get_index(row))) can_match_[row] = false;
      }
    }
  }

  // False for a null time, or a null key that is compared with `=`.
  bool CanMatch(size_t row) const { return can_match_[row]; }
  std::string_view key(size_t row) const { return keys_[row]; }
  std::string_view time(size_t row) const { return times_[row]; }
  Moment MomentAt(size_t row) const {
    return {std::string(time(row)), values_.GetValue(values_.ColumnCount() - 1, row)};
  }

 private:
  duck::DataChunk& values_;
  SortKeys keys_;
  SortKeys times_;
  std::vector<bool> can_match_;
};

// Finds start(k) for each key that has one.
class StartSearch {
 public:
  StartSearch(const AsofKeys::Keys& keys, const std::vector<KeyComparison>& comparisons,
              const KeyComparison& time)
      : comparisons_(comparisons), time_(time) {
    for (const auto& [encoded, key] : keys) firsts_.emplace(encoded, key.first.order);
    if (CanSift(comparisons, time)) MakeSieve(keys);
  }

  // `walked` has only the row groups that may have a start, and `examiner` gives Rows.
  duck::vector<duck::Value> Run(duck::ClientContext& context, const ScanShape& walked,
                                const Examiner& examiner) {
    const Ranking latest_first = {.descending = LooksBack(time_)};
    TreeWalk walk(context, walked, SortKey{time_.scanned, latest_first});
    TreeWalk::Amount amount = {1, 0, QueryState::Of(context).options().scan_footer_bytes_max};
    for (; !walk.done(); amount.row_groups = std::min(2 * amount.row_groups, kWaveRowGroupsMax)) {
      examiner.Examine(walk.Next(amount).row_groups, [this](size_t, duck::DataChunk& values) {
        if (sieve_) sieve_->Sift(values);
        if (values.size() > 0) Note(Rows(values, comparisons_, time_), values.size());
        return true;
      });
      const MutexLock lock(mutex_);
      if (starts_.size() < firsts_.size()) continue;
      // Row groups with nothing later than the earliest start can improve on none.
      const auto starts = std::views::values(starts_);
      const Moment& earliest = *std::ranges::min_element(starts, {}, &Moment::order);
      walk.StopAt(latest_first.LastIn(BoundsOfValue(earliest.value)), /*keep_ties=*/false);
    }
    const MutexLock lock(mutex_);
    duck::vector<duck::Value> values;
    for (const auto& [key, start] : starts_) values.push_back(start.value);
    return values;
  }

 private:
  void MakeSieve(const AsofKeys::Keys& keys) {
    sieve_.emplace(!LooksBack(time_), IsStrict(time_));
    duck::vector<duck::LogicalType> types;
    for (const KeyComparison& key : comparisons_) types.push_back(key.scanned->return_type);
    types.push_back(time_.scanned->return_type);
    duck::DataChunk limits;
    limits.Initialize(duck::Allocator::DefaultAllocator(), types);
    for (const auto& [encoded, key] : keys) {
      const size_t row = limits.size();
      for (size_t i = 0; i < key.values.size(); ++i) limits.SetValue(i, row, key.values[i]);
      limits.SetValue(key.values.size(), row, key.first.value);
      limits.SetCardinality(row + 1);
      if (limits.size() < STANDARD_VECTOR_SIZE) continue;
      sieve_->AddLimits(limits);
      limits.Reset();
    }
    if (limits.size() > 0) sieve_->AddLimits(limits);
  }

  void Note(const Rows& rows, size_t count) {
    boost::unordered_flat_map<std::string_view, size_t> latest;
    for (size_t row = 0; row < count; ++row) {
      const auto first = firsts_.find(rows.key(row));
      if (first == firsts_.end() || !rows.CanMatch(row)) continue;
      const auto order = rows.time(row) <=> first->second;
      if (order > 0 || (order == 0 && IsStrict(time_))) continue;
      size_t& best = latest.try_emplace(first->first, row).first->second;
      if (rows.time(row) > rows.time(best)) best = row;
    }
    const MutexLock lock(mutex_);
    for (const auto& [key, row] : latest) {
      Moment& start = starts_[key];
      if (rows.time(row) > start.order) start = rows.MomentAt(row);
    }
  }

  const std::vector<KeyComparison>& comparisons_;
  const KeyComparison& time_;
  boost::unordered_flat_map<std::string_view, std::string_view> firsts_;  // by key
  std::optional<StartsSieve> sieve_;
  Mutex mutex_;
  // The best so far.
  boost::unordered_flat_map<std::string_view, Moment> starts_ LACUNA_GUARDED_BY(mutex_);
};

// Step 2 of the header, for keys that are not empty.
ExpressionPtr NotBeforeStarts(duck::ClientContext& context, const ScanShape& shape,
                              const AsofKeys::Keys& keys,
                              const std::vector<KeyComparison>& comparisons,
                              const KeyComparison& time) {
  const auto by_first = [](const auto& entry) -> const auto& { return entry.second.first.order; };
  const auto [earliest, latest] = std::ranges::minmax_element(keys, {}, by_first);
  ScanShape walked = shape;
  walked.conditions.emplace_back(Reaches(time, latest->second.first).release());
  walked.conditions.emplace_back(HasKeyOf(comparisons, keys).release());
  std::vector<Condition> values;
  values.reserve(comparisons.size() + 1);
  for (const KeyComparison& key : comparisons) values.push_back(key.scanned);
  values.push_back(time.scanned);
  const Examiner examiner(context, shape, std::move(values));
  const auto starts = StartSearch(keys, comparisons, time).Run(context, walked, examiner);

  duck::vector<ExpressionPtr> ways;
  ways.push_back(AtOrAfter(time, earliest->second.first));
  if (!starts.empty()) ways.push_back(IsIn(time.scanned->Copy(), starts));
  return AnyOf(std::move(ways));
}

}  // namespace

AsofKeys::AsofKeys(std::vector<KeyComparison> keys, KeyComparison time, bool finds_starts)
    : comparisons_(std::move(keys)), time_(std::move(time)), finds_starts_(finds_starts) {
  if (CanSift(comparisons_, time_)) sieve_.emplace(!LooksBack(time_), kKeysMax);
}

bool AsofKeys::Observe(duck::DataChunk& values) {
  if (sieve_) sieve_->Sift(values);
  const Rows rows(values, comparisons_, time_);
  boost::unordered_flat_map<std::string_view, size_t> firsts;
  std::optional<size_t> last;
  for (size_t row = 0; row < values.size(); ++row) {
    if (!rows.CanMatch(row)) continue;
    size_t& first = firsts.try_emplace(rows.key(row), row).first->second;
    if (rows.time(row) < rows.time(first)) first = row;
    if (!last || rows.time(row) > rows.time(*last)) last = row;
  }
  const MutexLock lock(mutex_);
  if (last && (!last_ || rows.time(*last) > last_->order)) last_ = rows.MomentAt(*last);
  if (!keys_) return true;
  for (const auto& [encoded, row] : firsts) {
    if (const auto known = keys_->find(encoded); known == keys_->end()) {
      KeyRow key = ValuesAt(values, row);
      key.pop_back();
      keys_->emplace(encoded, Key{std::move(key), rows.MomentAt(row)});
    } else if (rows.time(row) < known->second.first.order) {
      known->second.first = rows.MomentAt(row);
    }
  }
  if (keys_->size() > kKeysMax) keys_.reset();
  return true;
}

ExpressionPtr AsofKeys::ToCondition(duck::ClientContext& context, const ScanShape& shape) const {
  if (!saw_all()) return nullptr;
  const MutexLock lock(mutex_);
  if (!last_) return AnyOf({});
  duck::vector<ExpressionPtr> all;
  all.push_back(Reaches(time_, *last_));
  if (keys_) all.push_back(HasKeyOf(comparisons_, *keys_));
  if (keys_ && finds_starts_) {
    all.push_back(NotBeforeStarts(context, shape, *keys_, comparisons_, time_));
  }
  return AllOf(std::move(all));
}

}  // namespace lacuna::query
