#include "query/order/leaders_sieve.h"

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

#include "duckdb/execution/expression_executor.hpp"
#include "query/order/grouper.h"
#include "query/order/ordinals.h"
#include "query/order/parts.h"

namespace lacuna::query {
namespace {

// Beyond these, a thread forgets its groups, and so only keeps more rows.
constexpr size_t kGroupsMax = 65'536;
constexpr size_t kLeadersMax = size_t{1} << 20;

class Leaders : public duck::OperatorState {
 public:
  Leaders(duck::ClientContext& context, const duck::vector<ExpressionPtr>& values, Ranking ranking,
          size_t rows)
      : ranking_(ranking), rows_(rows), executor_(context, values), grouper_(values.size() - 1) {
    duck::vector<duck::LogicalType> types;
    for (const ExpressionPtr& value : values) types.push_back(value->return_type);
    values_.Initialize(context, types);
  }

  void Sift(duck::DataChunk& rows, duck::DataChunk& out) {
    if (IsFull()) Forget();
    if (is_idle_) return out.Reference(rows);
    Read(rows);
    duck::SelectionVector kept(rows.size());
    size_t count = 0;
    // Tables mostly ascend, and the best rows should be met first.
    const bool backwards = ranking_.descending;
    for (size_t i = 0, size = rows.size(); i < size; ++i) {
      const size_t row = backwards ? size - 1 - i : i;
      if (ordinals_[row] > limits_[groups_[row]]) continue;
      kept.set_index(count++, row);
      Admit(groups_[row], ordinals_[row]);
    }
    rows_seen_ += rows.size();
    rows_kept_ += count;
    if (backwards) std::reverse(kept.data(), kept.data() + count);
    if (count > 0) out.Slice(rows, kept, count);
  }

 private:
  bool IsFull() const { return limits_.size() > kGroupsMax || leader_count_ > kLeadersMax; }

  void Forget() {
    grouper_.Clear();
    limits_.clear();
    heaps_.clear();
    leader_count_ = 0;
    // With so many groups, numbering them costs more than the few dropped rows would.
    is_idle_ = rows_kept_ > rows_seen_ / 2;
  }

  void Read(duck::DataChunk& rows) {
    values_.Reset();
    executor_.Execute(rows, values_);
    grouper_.Number(values_.data, {groups_.data(), rows.size()});
    limits_.resize(grouper_.keys().size(), INT64_MAX);
    if (rows_ > 1) heaps_.resize(limits_.size());
    duck::UnifiedVectorFormat key;
    values_.data.back().ToUnifiedFormat(rows.size(), key);
    ToOrdinals(key, values_.data.back().GetType(), rows.size(), ranking_.descending,
               ordinals_.data());
    // A null then ties with the outermost value, which only keeps more rows.
    for (size_t row = 0; row < rows.size() && !key.validity.AllValid(); ++row) {
      if (!key.validity.RowIsValid(key.sel->get_index(row)))
        ordinals_[row] = ranking_.nulls_first ? INT64_MIN : INT64_MAX;
    }
  }

  void Admit(uint32_t group, int64_t ordinal) {
    if (rows_ == 1) {
      limits_[group] = ordinal;
      return;
    }
    std::vector<int64_t>& heap = heaps_[group];
    if (heap.size() == rows_) {
      std::ranges::pop_heap(heap);
      heap.back() = ordinal;
    } else {
      heap.push_back(ordinal);
      ++leader_count_;
    }
    std::ranges::push_heap(heap);
    if (heap.size() == rows_) limits_[group] = heap.front();
  }

  const Ranking ranking_;
  const size_t rows_;
  duck::ExpressionExecutor executor_;
  duck::DataChunk values_;
  Grouper grouper_;
  std::vector<int64_t> limits_;              // by group: no later row is among its first
  std::vector<std::vector<int64_t>> heaps_;  // by group: its first rows so far
  size_t leader_count_ = 0;
  size_t rows_seen_ = 0;
  size_t rows_kept_ = 0;
  bool is_idle_ = false;
  std::array<uint32_t, STANDARD_VECTOR_SIZE> groups_{};
  std::array<int64_t, STANDARD_VECTOR_SIZE> ordinals_{};
};

class PhysicalLeadersSieve : public PassingOperator {
 public:
  PhysicalLeadersSieve(duck::PhysicalPlan& plan, duck::PhysicalOperator& input,
                       duck::vector<ExpressionPtr> values, Ranking ranking, size_t rows)
      : PassingOperator(plan, input.types, input),
        values_(std::move(values)),
        ranking_(ranking),
        rows_(rows) {}

  std::string GetName() const override { return "LEADERS_SIEVE"; }
  std::optional<size_t> InputColumn(size_t column) const override { return column; }
  duck::unique_ptr<duck::OperatorState> GetOperatorState(
      duck::ExecutionContext& context) const override {
    return duck::make_uniq<Leaders>(context.client, values_, ranking_, rows_);
  }
  duck::OperatorResultType Execute(duck::ExecutionContext& /*context*/, duck::DataChunk& rows,
                                   duck::DataChunk& out, duck::GlobalOperatorState& /*shared*/,
                                   duck::OperatorState& state) const override {
    state.Cast<Leaders>().Sift(rows, out);
    return duck::OperatorResultType::NEED_MORE_INPUT;
  }

 private:
  duck::vector<ExpressionPtr> values_;
  Ranking ranking_;
  size_t rows_;
};

}  // namespace

duck::PhysicalOperator& PlanLeadersSieve(duck::PhysicalPlanGenerator& planner,
                                         duck::PhysicalOperator& input,
                                         duck::vector<ExpressionPtr> values, Ranking ranking,
                                         size_t rows) {
  return planner.Make<PhysicalLeadersSieve>(input, std::move(values), ranking, rows);
}

}  // namespace lacuna::query
