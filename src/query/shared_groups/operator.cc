#include "query/shared_groups/operator.h"

#include <algorithm>
#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include "base/mutex.h"
#include "duckdb/parallel/task_scheduler.hpp"
#include "query/shared_groups/group_adder.h"

namespace lacuna::query {
namespace {

using duck::data_ptr_t;
using duck::idx_t;

// What a thread may hold before it merges. A row group's groups should fit.
constexpr size_t kThreadBytesMax = size_t{16} << 20;
constexpr size_t kThreadsPartOfBudget = 8;

// The engine's memory, up to a limit. The rest is for the operators that can spill. Quantiles may
// take all, since the engine's own can't spill either, and need more.
class Budget : public duck::PrivateAllocatorData {
 public:
  // The engine's operator may need that memory from another allocator, and at once.
  ~Budget() override {
    if (has_run_out_) duck::Allocator::FlushAll();
  }

  static std::shared_ptr<duck::Allocator> Make(duck::ClientContext& context, size_t bytes_max,
                                               std::function<void()> decline) {
    auto budget = duck::make_uniq<Budget>();
    budget->engine_ = &duck::BufferAllocator::Get(context);
    budget->bytes_max_ = bytes_max;
    budget->decline_ = std::move(decline);
    return std::make_shared<duck::Allocator>(Allocate, Free, Reallocate, std::move(budget));
  }

 private:
  static data_ptr_t Allocate(duck::PrivateAllocatorData* data, idx_t bytes) {
    auto& budget = data->Cast<Budget>();
    try {
      if (budget.bytes_ + bytes > budget.bytes_max_) budget.decline_();
      data_ptr_t memory = budget.engine_->AllocateData(bytes);
      budget.bytes_ += bytes;
      return memory;
    } catch (const duck::OutOfMemoryException&) {
      budget.has_run_out_ = true;
      throw;
    }
  }
  static void Free(duck::PrivateAllocatorData* data, data_ptr_t memory, idx_t bytes) {
    auto& budget = data->Cast<Budget>();
    budget.engine_->FreeData(memory, bytes);
    budget.bytes_ -= bytes;
  }
  static data_ptr_t Reallocate(duck::PrivateAllocatorData* data, data_ptr_t old, idx_t old_bytes,
                               idx_t bytes) {
    data_ptr_t memory = Allocate(data, bytes);
    std::copy_n(old, std::min(old_bytes, bytes), memory);
    Free(data, old, old_bytes);
    return memory;
  }

  duck::Allocator* engine_ = nullptr;
  size_t bytes_max_ = 0;
  std::function<void()> decline_;
  std::atomic<size_t> bytes_ = 0;
  std::atomic<bool> has_run_out_ = false;
};

class Tables : public duck::GlobalSinkState {
 public:
  Tables(duck::ClientContext& context, const GroupSpec& spec, const std::function<void()>& decline)
      : spec_(spec),
        decline_(decline),
        bytes_max_(duck::BufferManager::GetBufferManager(context).GetQueryMaxMemory() /
                   (spec.quantiles.empty() ? 2 : 1)),
        allocator_(Budget::Make(context, bytes_max_, decline)),
        shared_(*allocator_, spec) {}

  std::unique_ptr<GroupAdder> NewAdder(duck::ClientContext& context) {
    const auto threads = duck::TaskScheduler::GetScheduler(context).NumberOfThreads();
    const size_t bytes = std::min(kThreadBytesMax, bytes_max_ / kThreadsPartOfBudget / threads);
    const MutexLock lock(mutex_);
    return std::make_unique<GroupAdder>(context, spec_, shared_, arenas_.emplace_back(*allocator_),
                                        bytes, decline_);
  }
  // A thread's state keeps it, since that may be destroyed after this.
  const std::shared_ptr<duck::Allocator>& allocator() const { return allocator_; }
  SharedGroups& shared() { return shared_; }

 private:
  const GroupSpec& spec_;
  const std::function<void()> decline_;
  const size_t bytes_max_;
  const std::shared_ptr<duck::Allocator> allocator_;
  SharedGroups shared_;
  Mutex mutex_;
  std::deque<duck::ArenaAllocator> arenas_ LACUNA_GUARDED_BY(mutex_);
};

// Gives the groups of one part after another. For one thread.
class Giving : public duck::LocalSourceState {
 public:
  Giving(duck::ClientContext& context, const GroupSpec& spec, const Tables& tables)
      : spec_(spec),
        of_parts_(tables.allocator()),
        allocator_(duck::BufferAllocator::Get(context)),
        arena_(allocator_) {}

  // Frees the part before, whose rows have been passed on.
  void Open(RecordPages part) { cursor_.emplace(part_.emplace(std::move(part))); }

  // Returns false at the part's end.
  bool Next(duck::DataChunk& out) {
    size_t count = 0;
    while (cursor_ && count < records_.size() && (records_[count] = cursor_->Next()) != nullptr) {
      keys_[count] = records_[count]->Key(spec_.blank.size()).data();
      __builtin_prefetch(keys_[count++] + kPrefetchBytes);
    }
    if (count == 0) return false;
    for (size_t key = 0; key < spec_.keys; ++key)
      ReadKeyColumn({keys_.data(), count}, out.data[key]);
    Finish({records_.data(), count}, out);
    out.SetCardinality(count);
    return true;
  }

 private:
  static constexpr size_t kPrefetchBytes = 2048;

  void Finish(std::span<Record* const> records, duck::DataChunk& out) {
    for (const GroupSpec::State& state : spec_.plain) {
      duck::AggregateInputData input(state.aggregate().bind_info.get(), arena_);
      state.aggregate().function.finalize(PointAtStates(records, state.offset, states_), input,
                                          out.data[state.calls[0].column], records.size(), 0);
    }
    for (const GroupSpec::State& state : spec_.distinct) {
      auto* counts = duck::FlatVector::GetData<int64_t>(out.data[state.calls[0].column]);
      for (Record* record : records)
        *counts++ = *reinterpret_cast<const int64_t*>(record->states() + state.offset);
    }
    for (const GroupSpec::State& state : spec_.quantiles) {
      std::vector<QuantileOutput> outputs;
      outputs.reserve(state.calls.size());
      for (const GroupSpec::Call& call : state.calls)
        outputs.push_back({call.aggregate.get(), &out.data[call.column]});
      FinishQuantiles(allocator_, records, state.offset, outputs);
    }
  }

  const GroupSpec& spec_;
  const std::shared_ptr<duck::Allocator> of_parts_;
  duck::Allocator& allocator_;
  duck::ArenaAllocator arena_;
  std::optional<RecordPages> part_;
  std::optional<RecordPages::Cursor> cursor_;
  std::array<Record*, STANDARD_VECTOR_SIZE> records_{};
  std::array<const char*, STANDARD_VECTOR_SIZE> keys_{};
  duck::Vector states_{duck::LogicalType::POINTER};
};

class PhysicalSharedGroups : public duck::PhysicalOperator {
 public:
  PhysicalSharedGroups(duck::PhysicalPlan& plan, duck::LogicalAggregate& op,
                       std::vector<InputStep> below, std::function<void()> decline)
      : PhysicalOperator(plan, duck::PhysicalOperatorType::EXTENSION, op.types,
                         op.estimated_cardinality),
        spec_(op, std::move(below)),
        decline_(std::move(decline)) {}

  std::string GetName() const override { return "SHARED_GROUPS"; }
  duck::InsertionOrderPreservingMap<std::string> ParamsToString() const override {
    duck::InsertionOrderPreservingMap<std::string> shown;
    const auto show = [&](const char* heading, const duck::Expression& value) {
      std::string& lines = shown[heading];
      lines += (lines.empty() ? "" : "\n") + value.GetName();
    };
    for (const InputStep& step : spec_.steps) {
      for (const ExpressionPtr& condition : step.conditions) show("Filters", *condition);
    }
    for (size_t key = 0; key < spec_.keys; ++key) show("Groups", *spec_.steps.back().columns[key]);
    SetEstimatedCardinality(shown, estimated_cardinality);
    return shown;
  }
  bool IsSink() const override { return true; }
  bool ParallelSink() const override { return true; }
  bool IsSource() const override { return true; }
  bool ParallelSource() const override { return true; }
  duck::OrderPreservationType SourceOrder() const override {
    return duck::OrderPreservationType::NO_ORDER;
  }

  duck::unique_ptr<duck::GlobalSinkState> GetGlobalSinkState(
      duck::ClientContext& context) const override {
    return duck::make_uniq<Tables>(context, spec_, decline_);
  }
  duck::unique_ptr<duck::LocalSinkState> GetLocalSinkState(
      duck::ExecutionContext& /*context*/) const override {
    return duck::make_uniq<Adding>();
  }
  duck::unique_ptr<duck::GlobalSourceState> GetGlobalSourceState(
      duck::ClientContext& /*context*/) const override {
    // A quantile's few groups are much work each.
    const size_t groups = sink_state->Cast<Tables>().shared().table.size();
    return duck::make_uniq<Parts>(spec_.quantiles.empty() ? groups / STANDARD_VECTOR_SIZE : groups);
  }
  duck::unique_ptr<duck::LocalSourceState> GetLocalSourceState(
      duck::ExecutionContext& context, duck::GlobalSourceState& /*parts*/) const override {
    return duck::make_uniq<Giving>(context.client, spec_, sink_state->Cast<Tables>());
  }

  duck::SinkResultType Sink(duck::ExecutionContext& context, duck::DataChunk& rows,
                            duck::OperatorSinkInput& input) const override {
    auto& adding = input.local_state.Cast<Adding>();
    if (!adding.adder) {
      auto& tables = input.global_state.Cast<Tables>();
      adding.allocator = tables.allocator();
      adding.adder = tables.NewAdder(context.client);
    }
    adding.adder->Add(rows);
    return duck::SinkResultType::NEED_MORE_INPUT;
  }

  duck::SinkCombineResultType Combine(duck::ExecutionContext& /*context*/,
                                      duck::OperatorSinkCombineInput& input) const override {
    if (const auto adder = std::move(input.local_state.Cast<Adding>().adder)) adder->Flush();
    return duck::SinkCombineResultType::FINISHED;
  }

  duck::SinkFinalizeType Finalize(duck::Pipeline& /*pipeline*/, duck::Event& /*event*/,
                                  duck::ClientContext& context,
                                  duck::OperatorSinkFinalizeInput& input) const override {
    auto& tables = input.global_state.Cast<Tables>();
    if (spec_.keys == 0 && tables.shared().table.size() == 0) {
      const auto adder = tables.NewAdder(context);
      adder->AddOnlyGroup();
      adder->Flush();
    }
    tables.shared().table.Close();
    tables.shared().distinct.clear();
    return duck::SinkFinalizeType::READY;
  }

  duck::SourceResultType GetData(duck::ExecutionContext& /*context*/, duck::DataChunk& out,
                                 duck::OperatorSourceInput& input) const override {
    auto& giving = input.local_state.Cast<Giving>();
    while (!giving.Next(out)) {
      const size_t part = input.global_state.Cast<Parts>().next++;
      if (part >= kParts) return duck::SourceResultType::FINISHED;
      giving.Open(sink_state->Cast<Tables>().shared().table.TakePart(part));
    }
    return duck::SourceResultType::HAVE_MORE_OUTPUT;
  }

 private:
  struct Adding : duck::LocalSinkState {
    std::shared_ptr<duck::Allocator> allocator;
    std::unique_ptr<GroupAdder> adder;
  };
  struct Parts : duck::GlobalSourceState {
    explicit Parts(size_t tasks) : threads(std::clamp<size_t>(tasks, 1, kParts)) {}
    idx_t MaxThreads() override { return threads; }
    const size_t threads;
    std::atomic<size_t> next = 0;
  };

  const GroupSpec spec_;
  const std::function<void()> decline_;
};

}  // namespace

duck::PhysicalOperator& MakeSharedGroups(duck::PhysicalPlanGenerator& planner,
                                         duck::LogicalAggregate& op, duck::LogicalOperator& rows,
                                         std::function<void()> decline) {
  duck::LogicalOperator* lowest = &rows;
  std::vector<InputStep> below = TakeInputSteps(lowest);
  auto& input = planner.CreatePlan(*lowest);
  auto& groups = planner.Make<PhysicalSharedGroups>(op, std::move(below), std::move(decline));
  groups.children.push_back(input);
  return groups;
}

}  // namespace lacuna::query
