#include "query/plan/window_join_operator.h"

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "base/mutex.h"
#include "duckdb/execution/operator/join/physical_join.hpp"
#include "duckdb/execution/physical_plan_generator.hpp"
#include "duckdb/planner/expression/bound_columnref_expression.hpp"
#include "duckdb/planner/operator/logical_extension_operator.hpp"
#include "query/plan/window_join_places.h"
#include "query/plan/window_join_totals.h"

namespace lacuna::query {
namespace {

using duck::DataChunk;
using duck::JoinType;
using duck::OperatorResultType;
using Rows = WindowJoinSpec::Rows;
using Entries = std::span<const AsofIndex::Entry>;

// Keys that are this far apart in number share a hint.
constexpr size_t kHints = 16'384;
constexpr size_t kPrefetchRows = 16;
constexpr size_t kNearEntries = 8;

// How many entries are not after `time`. It is quick if that is a little more than `hint`.
size_t CountUpTo(Entries entries, int64_t time, size_t hint) {
  size_t low = 0;
  size_t high = entries.size();
  if (hint > 0 && hint <= high && entries[hint - 1].time <= time) {
    if (hint + kNearEntries < high && entries[hint + kNearEntries].time > time) {
      size_t count = hint;
      for (size_t i = 0; i < kNearEntries; ++i) count += entries[hint + i].time <= time ? 1 : 0;
      return count;
    }
    size_t step = kNearEntries;
    for (low = hint; low + step < high && entries[low + step].time <= time; step *= 2) low += step;
    high = std::min(high, low + step);
  }
  const Entries rest = entries.subspan(low, high - low);
  return low + (std::ranges::upper_bound(rest, time, {}, &AsofIndex::Entry::time) - rest.begin());
}

class Evaluator {
 public:
  Evaluator(duck::ClientContext& context, const duck::vector<ExpressionPtr>& expressions)
      : executor_(context, expressions) {
    duck::vector<duck::LogicalType> types;
    for (const ExpressionPtr& expression : expressions) types.push_back(expression->return_type);
    values_.Initialize(context, types);
  }

  DataChunk& On(DataChunk& rows) {
    values_.Reset();
    executor_.Execute(rows, values_);
    return values_;
  }

 private:
  duck::ExpressionExecutor executor_;
  DataChunk values_;
};

bool MayHaveNulls(const std::unique_ptr<AsofRows>& share) {
  return std::ranges::any_of(share->blocks, [](const AsofRows::Block& block) {
    return std::ranges::any_of(block.columns, [](auto& column) { return column.nulls != nullptr; });
  });
}

struct Right : duck::GlobalSinkState {
  Mutex mutex;
  std::vector<std::unique_ptr<AsofRows>> shares;
  std::unique_ptr<AsofIndex> index;
  std::unique_ptr<StateTree> tree;
  std::deque<PlaceTree> places;
  bool has_nulls = false;
};

class RightThread : public duck::LocalSinkState {
 public:
  RightThread(duck::ClientContext& context, const WindowJoinSpec& spec)
      : share(std::make_unique<AsofRows>(duck::BufferAllocator::Get(context))),
        spec_(spec),
        points_(context, spec.points),
        order_(context, *spec.order) {}

  void Take(DataChunk& rows) {
    read_.Read(points_.On(rows), /*reversed=*/false,
               [&](std::string_view key, size_t) { return share->keys.Add(key); });
    DataChunk payload;
    for (const duck::idx_t column : spec_.right_columns)
      payload.data.push_back(AsIndexed(rows.data[column], rows.size()));
    payload.data.emplace_back(spec_.order->return_type);
    order_.ExecuteExpression(rows, payload.data.back());
    if (spec_.cover && spec_.cover->saw_all()) DropUncovered(payload);
    share->Append(read_.keys, read_.times, payload);
  }

  std::unique_ptr<AsofRows> share;

 private:
  void DropUncovered(DataChunk& payload) {
    while (covers_.size() < share->keys.keys().size())
      covers_.emplace_back(spec_.cover->SpansOf(share->keys.keys()[covers_.size()]));
    duck::SelectionVector kept(read_.keys.size());
    size_t count = 0;
    for (size_t row = 0; row < read_.keys.size(); ++row) {
      const uint32_t key = read_.keys[row];
      if (key == kNoKey || !covers_[key].Covers(read_.times[row])) continue;
      read_.keys[count] = key;
      read_.times[count] = read_.times[row];
      kept.set_index(count++, row);
    }
    if (count < read_.keys.size()) payload.Slice(kept, count);
    read_.keys.resize(count);
    read_.times.resize(count);
  }

  const WindowJoinSpec& spec_;
  Evaluator points_;
  duck::ExpressionExecutor order_;
  TimedKeys read_;
  std::vector<CoverCursor> covers_;  // by the share's number for the key
};

// One thread's work on the left rows.
class Prober {
 public:
  Prober(duck::ClientContext& context, const WindowJoinSpec& spec, const Right& right)
      : spec_(spec),
        index_(*right.index),
        places_(right.places),
        only_ends_(spec.rows == Rows::kEnds ||
                   (spec.rows == Rows::kPresentEnds && !right.has_nulls)),
        values_(context, spec.windows),
        pairs_(context, spec, index_),
        totals_(context, spec, index_, *right.tree) {}

  OperatorResultType Execute(DataChunk& left, DataChunk& out) {
    if (stage_ == Stage::kNew) Begin(left);
    if (spec_.rows == Rows::kLeftRows) {
      GiveLeftRows(left, out);
    } else if (GivePairs(left, out)) {
      return OperatorResultType::HAVE_MORE_OUTPUT;
    }
    stage_ = Stage::kNew;
    return OperatorResultType::NEED_MORE_INPUT;
  }

 private:
  enum class Stage : uint8_t { kNew, kMatched, kUnmatched };
  struct Hint {
    size_t begin = 0;
    size_t end = 0;
  };

  Entries WindowOf(uint32_t key, int64_t start, int64_t last) {
    const Entries entries = index_.EntriesOf(key);
    Hint& hint = hints_[key % kHints];
    int64_t before = start;
    // A window that holds no time has only its prevailing row, as (start, start] has.
    const bool open_start = spec_.ends.open_start || last < start;
    const bool from_first = !open_start && __builtin_sub_overflow(start, 1, &before);
    hint = {from_first ? 0 : CountUpTo(entries, before, hint.begin),
            CountUpTo(entries, std::max(start, last), hint.end)};
    size_t begin = hint.begin;
    if (spec_.ends.prevailing && begin > 0 && (begin == hint.end || entries[begin].time > start))
      --begin;
    return entries.subspan(begin, hint.end - begin);
  }

  void FindWindows(DataChunk& left) {
    reader_.Read(values_.On(left), spec_.ends,
                 [&](std::string_view key, size_t) { return index_.keys().Find(key); });
    const std::span<const uint32_t> keys = reader_.keys();
    pieces_.clear();
    for (duck::sel_t row = 0; row < keys.size(); ++row) {
      if (const size_t soon = row + kPrefetchRows; soon < keys.size() && keys[soon] != kNoKey)
        index_.Prefetch(keys[soon], hints_[keys[soon] % kHints].end);
      if (keys[row] == kNoKey) continue;
      const Entries window = WindowOf(keys[row], reader_.starts()[row], reader_.lasts()[row]);
      if (!window.empty()) pieces_.push_back({row, window});
    }
  }

  void Begin(DataChunk& left) {
    FindWindows(left);
    matched_.fill(false);
    if (!spec_.aggregates.empty()) {
      totals_.AddWindows(left, pieces_, matched_);
      totals_.AddUnmatched(left, Unmatched(left.size()));
    }
    if (only_ends_) KeepEnds();
    pairs_.Start(&left, pieces_);
    has_states_.fill(true);
    stage_ = Stage::kMatched;
  }

  void KeepEnds() {
    for (size_t i = 0, count = pieces_.size(); i < count; ++i) {
      const auto [row, entries] = pieces_[i];
      size_t head = 1;
      size_t tail = entries.size();
      while (head < tail && entries[head].time == entries[0].time) ++head;
      while (head < tail && entries[tail - 1].time == entries.back().time) --tail;
      if (head == tail) continue;
      pieces_[i].entries = entries.first(head);
      ends_.clear();
      for (const PlaceTree& tree : places_) tree.AddEnds(entries.subspan(head, tail - head), ends_);
      for (auto end = ends_.begin(); end != ends_.end(); ++end) {
        if (std::ranges::find(ends_, *end) == end) pieces_.push_back({row, {*end, 1}});
      }
      pieces_.push_back({row, entries.subspan(tail)});
    }
  }

  std::span<const WindowPiece> Unmatched(size_t rows) {
    unmatched_.clear();
    for (duck::sel_t row = 0; row < rows && spec_.type == JoinType::LEFT; ++row) {
      if (!matched_[row]) unmatched_.push_back({row, {}});
    }
    return unmatched_;
  }

  void GiveStates(const duck::SelectionVector& rows, DataChunk& out) {
    const std::span<const States> states = totals_.states();
    for (size_t place = 0; place < out.size() && !states.empty(); ++place) {
      const size_t row = rows.get_index(place);
      const bool is_first = std::exchange(has_states_[row], false);
      for (size_t i = 0; i < states.size(); ++i) {
        duck::Vector& blobs = out.data[spec_.outputs.size() + i];
        reinterpret_cast<duck::string_t*>(blobs.GetData())[place] = states[i].Blob(row);
        if (!is_first) duck::FlatVector::SetNull(blobs, place, true);
      }
    }
  }

  bool NextPairs() {
    if (!pairs_.Next()) return false;
    for (size_t i = 0; i < pairs_.pairs.size(); ++i) matched_[pairs_.rows.get_index(i)] = true;
    return true;
  }

  bool GivePairs(DataChunk& left, DataChunk& out) {
    while (!NextPairs()) {
      if (std::exchange(stage_, Stage::kUnmatched) == Stage::kUnmatched) return false;
      pairs_.Start(&left, Unmatched(left.size()));
    }
    for (size_t i = 0; i < spec_.outputs.size(); ++i)
      out.data[i].Reference(pairs_.pairs.data[spec_.outputs[i]]);
    out.SetCardinality(pairs_.pairs.size());
    GiveStates(pairs_.rows, out);
    return true;
  }

  void GiveLeftRows(DataChunk& left, DataChunk& out) {
    if (spec_.condition && spec_.aggregates.empty()) {
      while (NextPairs()) {
      }
    } else if (!spec_.condition) {
      for (const WindowPiece& piece : pieces_) matched_[piece.row] = true;
    }
    for (size_t i = 0; i < spec_.outputs.size(); ++i)
      out.data[i].Reference(left.data[spec_.outputs[i]]);
    out.SetCardinality(left.size());
    GiveStates(*duck::FlatVector::IncrementalSelectionVector(), out);
    if (spec_.type == JoinType::LEFT) return;
    duck::SelectionVector kept(left.size());
    size_t count = 0;
    for (size_t row = 0; row < left.size(); ++row) {
      if (matched_[row] != (spec_.type == JoinType::ANTI)) kept.set_index(count++, row);
    }
    if (count < left.size()) out.Slice(kept, count);
  }

  const WindowJoinSpec& spec_;
  const AsofIndex& index_;
  const std::deque<PlaceTree>& places_;
  std::vector<const AsofIndex::Entry*> ends_;
  const bool only_ends_;
  Evaluator values_;
  WindowReader reader_;
  WindowPairs pairs_;
  WindowTotals totals_;
  Stage stage_ = Stage::kNew;
  std::vector<WindowPiece> pieces_;
  std::vector<WindowPiece> unmatched_;
  std::array<bool, STANDARD_VECTOR_SIZE> has_states_{};  // yet to be given
  std::array<bool, STANDARD_VECTOR_SIZE> matched_{};
  std::array<Hint, kHints> hints_{};
};

class PhysicalWindowJoin : public duck::PhysicalJoin {
 public:
  PhysicalWindowJoin(duck::PhysicalPlan& plan, duck::LogicalOperator& op, WindowJoinSpec spec)
      : PhysicalJoin(plan, op, duck::PhysicalOperatorType::EXTENSION, spec.type,
                     op.estimated_cardinality),
        spec_(std::move(spec)) {
    // A copy of a state would not be aligned.
    caching_supported &= spec_.aggregates.empty();
  }

  std::string GetName() const override { return "WINDOW_JOIN"; }
  bool IsSink() const override { return true; }
  bool ParallelSink() const override { return true; }
  bool ParallelOperator() const override { return true; }

  duck::unique_ptr<duck::GlobalSinkState> GetGlobalSinkState(
      duck::ClientContext& /*context*/) const override {
    return duck::make_uniq<Right>();
  }
  duck::unique_ptr<duck::LocalSinkState> GetLocalSinkState(
      duck::ExecutionContext& context) const override {
    return duck::make_uniq<RightThread>(context.client, spec_);
  }
  duck::unique_ptr<duck::OperatorState> GetOperatorState(
      duck::ExecutionContext& /*context*/) const override {
    return duck::make_uniq<LeftThread>();
  }

  duck::SinkResultType Sink(duck::ExecutionContext& /*context*/, DataChunk& rows,
                            duck::OperatorSinkInput& input) const override {
    input.local_state.Cast<RightThread>().Take(rows);
    return duck::SinkResultType::NEED_MORE_INPUT;
  }

  duck::SinkCombineResultType Combine(duck::ExecutionContext& /*context*/,
                                      duck::OperatorSinkCombineInput& input) const override {
    auto& right = input.global_state.Cast<Right>();
    const MutexLock lock(right.mutex);
    right.shares.push_back(std::move(input.local_state.Cast<RightThread>().share));
    return duck::SinkCombineResultType::FINISHED;
  }

  duck::SinkFinalizeType Finalize(duck::Pipeline& /*pipeline*/, duck::Event& /*event*/,
                                  duck::ClientContext& context,
                                  duck::OperatorSinkFinalizeInput& input) const override {
    auto& right = input.global_state.Cast<Right>();
    const MutexLock lock(right.mutex);
    right.has_nulls = std::ranges::any_of(right.shares, MayHaveNulls);
    const AsofIndex::Ties ties = {.by_blob = spec_.order->return_type == duck::LogicalType::BLOB};
    right.index = std::make_unique<AsofIndex>(context, std::move(right.shares), ties);
    right.tree = std::make_unique<StateTree>(context, spec_, *right.index);
    for (const ExpressionPtr& place : spec_.places)
      right.places.emplace_back(context, spec_, *right.index, *place);
    return duck::SinkFinalizeType::READY;
  }

 protected:
  OperatorResultType ExecuteInternal(duck::ExecutionContext& context, DataChunk& rows,
                                     DataChunk& out, duck::GlobalOperatorState& /*shared*/,
                                     duck::OperatorState& state) const override {
    std::unique_ptr<Prober>& prober = state.Cast<LeftThread>().prober;
    if (!prober) {
      auto& right = sink_state->Cast<Right>();
      const MutexLock lock(right.mutex);
      prober = std::make_unique<Prober>(context.client, spec_, right);
    }
    return prober->Execute(rows, out);
  }

 private:
  struct LeftThread : duck::CachingOperatorState {
    std::unique_ptr<Prober> prober;
  };

  const WindowJoinSpec spec_;
};

class LogicalWindowJoin : public duck::LogicalExtensionOperator {
 public:
  LogicalWindowJoin(WindowJoinSpec spec, duck::vector<ExpressionPtr> columns)
      : spec_(std::move(spec)), columns_(std::move(columns)) {}

  duck::vector<duck::ColumnBinding> GetColumnBindings() override {
    duck::vector<duck::ColumnBinding> names;
    for (const ExpressionPtr& column : columns_)
      names.push_back(column->Cast<duck::BoundColumnRefExpression>().binding);
    return names;
  }

  duck::PhysicalOperator& CreatePlan(duck::ClientContext& /*context*/,
                                     duck::PhysicalPlanGenerator& planner) override {
    auto& left = planner.CreatePlan(*children[0]);
    auto& right = planner.CreatePlan(*children[1]);
    auto& join = planner.Make<PhysicalWindowJoin>(*this, std::move(spec_));
    join.children.push_back(left);
    join.children.push_back(right);
    return join;
  }

 protected:
  void ResolveTypes() override {
    for (const ExpressionPtr& column : columns_) types.push_back(column->return_type);
  }

 private:
  WindowJoinSpec spec_;
  duck::vector<ExpressionPtr> columns_;
};

}  // namespace

duck::unique_ptr<duck::LogicalOperator> MakeWindowJoinOperator(
    WindowJoinSpec spec, duck::vector<ExpressionPtr> columns) {
  return duck::make_uniq<LogicalWindowJoin>(std::move(spec), std::move(columns));
}

}  // namespace lacuna::query
