#include "query/plan/window_join_totals.h"

#include <algorithm>

#include "query/scan/side_tasks.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::BoundAggregateExpression;
using duck::data_ptr_t;

constexpr size_t kFanOut = 8;
// Wide states stand for more entries each, so that the tree stays smaller than the index.
constexpr size_t kBytesPerEntry = 16;
constexpr size_t kNodesPerTask = 8192;

const BoundAggregateExpression& CallAt(const WindowJoinSpec& spec, size_t aggregate) {
  return spec.aggregates[aggregate]->Cast<BoundAggregateExpression>();
}

bool ReadsOnlyRight(const WindowJoinSpec& spec, const duck::Expression& expression) {
  bool only = true;
  ForEachReference(expression, [&](size_t column) { only &= column >= spec.left_columns.size(); });
  return only;
}

void InTasks(duck::ClientContext& context, size_t nodes, const auto& task) {
  RunSideTasks(*context.db, (nodes + kNodesPerTask - 1) / kNodesPerTask, [&](size_t i) {
    task(i * kNodesPerTask, std::min(nodes, (i + 1) * kNodesPerTask));
  });
}

}  // namespace

Adder::Adder(duck::ClientContext& context, const duck::Expression& aggregate)
    : call_(aggregate.Cast<BoundAggregateExpression>()),
      arena_(duck::BufferAllocator::Get(context)),
      arguments_(context),
      filter_(context) {
  duck::vector<duck::LogicalType> types;
  for (const ExpressionPtr& argument : call_.children) {
    arguments_.AddExpression(*argument);
    types.push_back(argument->return_type);
  }
  if (!types.empty()) values_.Initialize(context, types);
  if (call_.filter) filter_.AddExpression(*call_.filter);
}

void Adder::Add(WindowPairs& pairs, const States& states) {
  if (arguments_.GetContext().interrupted) throw duck::InterruptException();
  size_t count = pairs.pairs.size();
  values_.Reset();
  if (!call_.children.empty()) arguments_.Execute(pairs.pairs, values_);
  auto* const targets = duck::FlatVector::GetData<data_ptr_t>(targets_);
  const duck::sel_t* const rows = pairs.rows.data();
  for (size_t i = 0; i < count; ++i) targets[i] = states[rows[i]];
  if (call_.filter) {
    duck::SelectionVector kept(count);
    count = filter_.SelectExpression(pairs.pairs, kept);
    if (count < pairs.pairs.size()) {
      values_.Slice(kept, count);
      for (size_t i = 0; i < count; ++i) targets[i] = targets[kept.get_index(i)];
    }
  }
  duck::AggregateInputData input(call_.bind_info.get(), arena_);
  if (count > 0)
    call_.function.update(values_.data.data(), input, values_.ColumnCount(), targets_, count);
}

inline void Adder::Merge(data_ptr_t source, data_ptr_t target) {
  reinterpret_cast<data_ptr_t*>(sources_.GetData())[waiting_] = source;
  reinterpret_cast<data_ptr_t*>(targets_.GetData())[waiting_] = target;
  if (++waiting_ == STANDARD_VECTOR_SIZE) Flush();
}

void Adder::Flush() {
  duck::AggregateInputData input(call_.bind_info.get(), arena_);
  call_.function.combine(sources_, targets_, input, std::exchange(waiting_, 0));
}

StateTree::StateTree(duck::ClientContext& context, const WindowJoinSpec& spec,
                     const AsofIndex& index)
    : levels_(spec.aggregates.size()) {
  if (spec.condition) return;
  try {
    Build(context, spec, index);
  } catch (const std::exception& exception) {
    // An argument has failed for some row, which may be in no window.
    using enum duck::ExceptionType;
    const duck::ExceptionType type = duck::ErrorData(exception).Type();
    if (type != CONVERSION && type != OUT_OF_RANGE && type != INVALID_INPUT) throw;
    for (auto& levels : levels_) levels.clear();
  }
}

void StateTree::Build(duck::ClientContext& context, const WindowJoinSpec& spec,
                      const AsofIndex& index) {
  const std::span<const AsofIndex::Entry> entries = index.entries();
  std::vector<size_t> taken;
  for (size_t i = 0; i < spec.aggregates.size(); ++i) {
    if (ReadsOnlyRight(spec, *spec.aggregates[i])) taken.push_back(i);
  }
  size_t bytes = 0;
  for (const size_t i : taken)
    bytes += CallAt(spec, i).function.state_size(CallAt(spec, i).function);
  leaf_entries_ = std::max(kFanOut, bytes / kBytesPerEntry);
  const auto add_rows = [&](size_t begin, size_t end) {
    std::vector<WindowPiece> pieces;
    for (size_t node = begin; node < end; ++node)
      pieces.push_back(
          {static_cast<duck::sel_t>(node), entries.subspan(node * leaf_entries_, leaf_entries_)});
    std::deque<Adder> adders;
    for (const size_t i : taken) {
      levels_[i][0].Clear(begin, end);
      adders.emplace_back(context, *spec.aggregates[i]);
    }
    WindowPairs pairs(context, spec, index);
    for (pairs.Start(nullptr, pieces); pairs.Next();) {
      for (size_t i = 0; i < taken.size(); ++i) adders[i].Add(pairs, levels_[taken[i]][0]);
    }
  };
  const auto add_nodes = [&](size_t begin, size_t end) {
    for (const size_t i : taken) {
      const States& above = levels_[i].back();
      const States& below = levels_[i].end()[-2];
      above.Clear(begin, end);
      Adder adder(context, *spec.aggregates[i]);
      for (size_t node = begin * kFanOut; node < end * kFanOut; ++node)
        adder.Merge(below[node], above[node / kFanOut]);
      adder.Flush();
    }
  };
  for (size_t nodes = entries.size() / leaf_entries_; nodes > 0 && !taken.empty();
       nodes /= kFanOut) {
    for (const size_t i : taken) levels_[i].emplace_back(context, CallAt(spec, i), nodes);
    if (levels_[taken[0]].size() == 1) {
      InTasks(context, nodes, add_rows);
    } else {
      InTasks(context, nodes, add_nodes);
    }
  }
}

WindowTotals::WindowTotals(duck::ClientContext& context, const WindowJoinSpec& spec,
                           const AsofIndex& index, const StateTree& tree)
    : spec_(spec), index_(index), tree_(tree), pairs_(context, spec, index) {
  for (size_t i = 0; i < spec.aggregates.size(); ++i) {
    adders_.emplace_back(context, *spec.aggregates[i]);
    states_.emplace_back(context, CallAt(spec, i), STANDARD_VECTOR_SIZE);
    (tree.Of(i).empty() ? by_pairs_ : in_tree_).push_back(i);
  }
}

void WindowTotals::UseTree(const WindowPiece& window) {
  const size_t leaf = tree_.leaf_entries();
  if (window.entries.size() < 2 * leaf) return edges_.push_back(window);
  const size_t first = window.entries.data() - index_.entries().data();
  const size_t past = first + window.entries.size();
  size_t begin = (first + leaf - 1) / leaf;
  size_t end = past / leaf;
  if (first % leaf != 0)
    edges_.push_back({window.row, window.entries.first((begin * leaf) - first)});
  if (past % leaf != 0) edges_.push_back({window.row, window.entries.last(past % leaf)});
  for (size_t level = 0;; ++level) {
    const auto merge = [&](size_t from, size_t to) {
      for (const size_t i : in_tree_) {
        Adder& adder = adders_[i];
        const States& nodes = tree_.Of(i)[level];
        for (size_t node = from; node < to; ++node)
          adder.Merge(nodes[node], states_[i][window.row]);
      }
    };
    const size_t begin_above = (begin + kFanOut - 1) / kFanOut;
    const size_t end_above = end / kFanOut;
    if (begin_above >= end_above) return merge(begin, end);
    merge(std::exchange(begin, begin_above), begin_above * kFanOut);
    merge(end_above * kFanOut, std::exchange(end, end_above));
  }
}

void WindowTotals::AddWindows(duck::DataChunk& left, std::span<const WindowPiece> windows,
                              std::span<bool> matched) {
  for (const States& states : states_) states.Clear(0, left.size());
  edges_.clear();
  for (const WindowPiece& window : windows) {
    matched[window.row] = !spec_.condition;
    if (!in_tree_.empty()) UseTree(window);
  }
  for (const size_t i : in_tree_) adders_[i].Flush();
  for (pairs_.Start(nullptr, edges_); pairs_.Next();) {
    for (const size_t i : in_tree_) adders_[i].Add(pairs_, states_[i]);
  }
  for (pairs_.Start(&left, windows); !by_pairs_.empty() && pairs_.Next();) {
    for (const size_t i : by_pairs_) adders_[i].Add(pairs_, states_[i]);
    for (size_t pair = 0; spec_.condition && pair < pairs_.pairs.size(); ++pair)
      matched[pairs_.rows.get_index(pair)] = true;
  }
}

void WindowTotals::AddUnmatched(duck::DataChunk& left, std::span<const WindowPiece> pieces) {
  for (pairs_.Start(&left, pieces); pairs_.Next();) {
    for (size_t i = 0; i < adders_.size(); ++i) adders_[i].Add(pairs_, states_[i]);
  }
}

}  // namespace lacuna::query
