#include "query/scan/join_keys.h"

#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>
#include <unordered_set>
#include <utility>

#include "duckdb/execution/expression_executor.hpp"
#include "duckdb/execution/physical_plan_generator.hpp"
#include "duckdb/function/create_sort_key.hpp"
#include "duckdb/planner/expression/bound_comparison_expression.hpp"
#include "duckdb/planner/expression/bound_conjunction_expression.hpp"
#include "duckdb/planner/operator/logical_extension_operator.hpp"
#include "query/types/expressions.h"

namespace lacuna::query {

using KeyRow = std::vector<duck::Value>;

// The distinct keys of a join's build side. Thread-safe.
class SeenKeys {
 public:
  void Add(std::string encoded, KeyRow row) {
    const std::lock_guard lock(mutex_);
    rows_.try_emplace(std::move(encoded), std::move(row));
    if (rows_.size() > kRowsMax) given_up_ = true;
  }
  void Count(size_t rows) {
    if (rows_watched_.fetch_add(rows) > kRowsWatchedMax) given_up_ = true;
  }
  bool given_up() const { return given_up_; }
  void Complete() { complete_ = true; }

  std::optional<std::vector<KeyRow>> Rows() const {
    if (!complete_ || given_up_) return std::nullopt;
    const std::lock_guard lock(mutex_);
    std::vector<KeyRow> rows;
    rows.reserve(rows_.size());
    for (const auto& [encoded, row] : rows_) rows.push_back(row);
    return rows;
  }

 private:
  static constexpr size_t kRowsMax = 8192;
  // Watching costs about as much as building the join's hash table, so it ends on a large side.
  static constexpr size_t kRowsWatchedMax = size_t{4} << 20;

  mutable std::mutex mutex_;
  std::map<std::string, KeyRow> rows_;
  std::atomic<size_t> rows_watched_ = 0;
  std::atomic<bool> given_up_ = false;
  std::atomic<bool> complete_ = false;
};

namespace {

using duck::ExpressionType;
using duck::idx_t;

// Each row group is tested against every row, so beyond this many the keys are taken one by one.
constexpr size_t kAlternativesMax = 1024;

// Passes rows through, and notes their keys.
class PhysicalWatchKeys : public duck::PhysicalOperator {
 public:
  PhysicalWatchKeys(duck::PhysicalPlan& plan, duck::PhysicalOperator& child,
                    duck::vector<ExpressionPtr> keys, std::shared_ptr<SeenKeys> seen)
      : PhysicalOperator(plan, duck::PhysicalOperatorType::EXTENSION, child.types,
                         child.estimated_cardinality),
        keys_(std::move(keys)),
        seen_(std::move(seen)) {
    children.push_back(child);
  }

  std::string GetName() const override { return "WATCH_KEYS"; }
  bool ParallelOperator() const override { return true; }
  bool RequiresOperatorFinalize() const override { return true; }

  duck::unique_ptr<duck::OperatorState> GetOperatorState(
      duck::ExecutionContext& context) const override {
    return duck::make_uniq<State>(context.client, keys_);
  }

  duck::OperatorResultType Execute(duck::ExecutionContext&, duck::DataChunk& input,
                                   duck::DataChunk& output, duck::GlobalOperatorState&,
                                   duck::OperatorState& state) const override {
    seen_->Count(input.size());
    if (!seen_->given_up()) Watch(input, state.Cast<State>());
    output.Reference(input);
    return duck::OperatorResultType::NEED_MORE_INPUT;
  }

  // Runs once every pipeline into the join's build side has ended.
  duck::OperatorFinalResultType OperatorFinalize(duck::Pipeline&, duck::Event&,
                                                 duck::ClientContext&,
                                                 duck::OperatorFinalizeInput&) const override {
    seen_->Complete();
    return duck::OperatorFinalResultType::FINISHED;
  }

 private:
  struct State : duck::OperatorState {
    State(duck::ClientContext& context, const duck::vector<ExpressionPtr>& expressions)
        : executor(context, expressions) {
      duck::vector<duck::LogicalType> types;
      for (const auto& expression : expressions) types.push_back(expression->return_type);
      keys.Initialize(context, types);
    }
    duck::ExpressionExecutor executor;
    duck::DataChunk keys;
    std::unordered_set<std::string> reported;
  };

  void Watch(duck::DataChunk& input, State& state) const {
    state.keys.Reset();
    state.executor.Execute(input, state.keys);
    const duck::vector<duck::OrderModifiers> order(
        keys_.size(), {duck::OrderType::ASCENDING, duck::OrderByNullType::NULLS_LAST});
    duck::Vector encoded(duck::LogicalType::BLOB);
    duck::CreateSortKeyHelpers::CreateSortKey(state.keys, order, encoded);
    encoded.Flatten(input.size());
    for (idx_t i = 0; i < input.size(); ++i) {
      const auto [key, added] =
          state.reported.insert(duck::FlatVector::GetData<duck::string_t>(encoded)[i].GetString());
      if (!added) continue;
      KeyRow row;
      for (idx_t k = 0; k < keys_.size(); ++k) row.push_back(state.keys.GetValue(k, i));
      seen_->Add(*key, std::move(row));
    }
  }

  duck::vector<ExpressionPtr> keys_;
  std::shared_ptr<SeenKeys> seen_;
};

class LogicalWatchKeys : public duck::LogicalExtensionOperator {
 public:
  LogicalWatchKeys(duck::vector<ExpressionPtr> keys, std::shared_ptr<SeenKeys> seen)
      : LogicalExtensionOperator(std::move(keys)), seen_(std::move(seen)) {}

  duck::vector<duck::ColumnBinding> GetColumnBindings() override {
    return children[0]->GetColumnBindings();
  }
  duck::PhysicalOperator& CreatePlan(duck::ClientContext&,
                                     duck::PhysicalPlanGenerator& planner) override {
    return planner.Make<PhysicalWatchKeys>(planner.CreatePlan(*children[0]), std::move(expressions),
                                           seen_);
  }

 protected:
  void ResolveTypes() override { types = children[0]->types; }

 private:
  std::shared_ptr<SeenKeys> seen_;
};

ExpressionPtr Compare(const KeyComparison& key, const duck::Value& value) {
  return duck::make_uniq<duck::BoundComparisonExpression>(key.comparison, key.scanned->Copy(),
                                                          Constant(value));
}

duck::unique_ptr<duck::BoundConjunctionExpression> Conjunction(ExpressionType type) {
  return duck::make_uniq<duck::BoundConjunctionExpression>(type);
}

// What one comparison needs in order to hold for some row.
ExpressionPtr MatchesAny(const KeyComparison& key, const duck::vector<duck::Value>& values) {
  if (key.comparison == ExpressionType::COMPARE_EQUAL) return IsIn(key.scanned->Copy(), values);
  const bool below = key.comparison == ExpressionType::COMPARE_LESSTHAN ||
                     key.comparison == ExpressionType::COMPARE_LESSTHANOREQUALTO;
  const auto [least, most] = std::minmax_element(values.begin(), values.end());
  return Compare(key, below ? *most : *least);
}

}  // namespace

JoinKeys::JoinKeys(std::vector<KeyComparison> comparisons, duck::vector<ExpressionPtr> keys,
                   duck::unique_ptr<duck::LogicalOperator>& build_side)
    : comparisons_(std::move(comparisons)), seen_(std::make_shared<SeenKeys>()) {
  auto watch = duck::make_uniq<LogicalWatchKeys>(std::move(keys), seen_);
  if (build_side->has_estimated_cardinality) {
    watch->SetEstimatedCardinality(build_side->estimated_cardinality);
  }
  watch->children.push_back(std::move(build_side));
  build_side = std::move(watch);
}

Condition JoinKeys::ToCondition() const {
  auto rows = seen_->Rows();
  if (!rows) return nullptr;
  std::erase_if(*rows,
                [](const KeyRow& row) { return std::ranges::any_of(row, &duck::Value::IsNull); });
  if (rows->empty()) return Condition(Constant(duck::Value::BOOLEAN(false)).release());

  auto all = Conjunction(ExpressionType::CONJUNCTION_AND);
  for (size_t k = 0; k < comparisons_.size(); ++k) {
    duck::vector<duck::Value> values;
    for (const KeyRow& row : *rows) values.push_back(row[k]);
    all->children.push_back(MatchesAny(comparisons_[k], values));
  }
  if (comparisons_.size() > 1 && rows->size() <= kAlternativesMax) {
    // Keeps a few windows of time from becoming one that spans them all.
    auto any = Conjunction(ExpressionType::CONJUNCTION_OR);
    for (const KeyRow& row : *rows) {
      auto match = Conjunction(ExpressionType::CONJUNCTION_AND);
      for (size_t k = 0; k < row.size(); ++k) {
        match->children.push_back(Compare(comparisons_[k], row[k]));
      }
      any->children.push_back(std::move(match));
    }
    all->children.push_back(std::move(any));
  }
  return Condition(all.release());
}

}  // namespace lacuna::query
