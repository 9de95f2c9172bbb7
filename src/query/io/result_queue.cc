#include "query/io/result_queue.h"

#include <algorithm>
#include <limits>
#include <thread>
#include <utility>
#include <vector>

#include "duckdb/execution/operator/helper/physical_result_collector.hpp"
#include "duckdb/execution/physical_plan_generator.hpp"
#include "duckdb/main/prepared_statement_data.hpp"
#include "query/io/arrow_output.h"
#include "query/query_state.h"
#include "query/schedulers.h"

namespace lacuna::query {
namespace {

constexpr uint64_t kNoPart = std::numeric_limits<uint64_t>::max();
// A part's first few rows go to the sending thread as they are. It merges those of many parts.
constexpr size_t kLooseRowsMax = 512;
constexpr size_t kUsualBatchBytes = size_t{2} << 20;
// Enough parts of this size fit in the queue as it is.
constexpr size_t kSmallPartRowsMax = size_t{128} << 10;

size_t WaitingBytesMax(duck::ClientContext& context) {
  return std::min(uint64_t{512} << 20, QueryState::Of(context).options().memory_bytes_max / 16);
}

class QueueCollector : public duck::PhysicalResultCollector {
 public:
  QueueCollector(duck::PhysicalPlan& physical_plan, duck::ClientContext& context,
                 duck::PreparedStatementData& statement, std::shared_ptr<ResultQueue> queue,
                 std::optional<RowTally> sent)
      : PhysicalResultCollector(physical_plan, statement),
        queue_(std::move(queue)),
        query_(QueryState::Of(context)),
        sent_(sent),
        waiting_bytes_max_(WaitingBytesMax(context)),
        busy_sender_(RunsSolo(context) ? std::thread::id() : std::this_thread::get_id()),
        ordered_(duck::PhysicalPlanGenerator::PreserveInsertionOrder(context, plan)),
        numbered_(ordered_ && !Resumes() &&
                  duck::PhysicalPlanGenerator::UseBatchIndex(context, plan)) {}

  bool ParallelSink() const override { return numbered_ || !SinkOrderDependent(); }
  bool SinkOrderDependent() const override { return ordered_ || Resumes(); }
  duck::OperatorPartitionInfo RequiredPartitionInfo() const override {
    return duck::OperatorPartitionInfo(numbered_);
  }
  duck::unique_ptr<duck::LocalSinkState> GetLocalSinkState(
      duck::ExecutionContext& context) const override {
    return duck::make_uniq<Writer>(context.client, types);
  }

  duck::SinkResultType Sink(duck::ExecutionContext& /*context*/, duck::DataChunk& rows,
                            duck::OperatorSinkInput& input) const override {
    auto& writer = input.local_state.Cast<Writer>();
    ReportProgress(writer);
    if (writer.builder.empty() &&
        !queue_->HasRoom(writer.part, writer.has_large_parts ? waiting_bytes_max_ : 0,
                         input.interrupt_state)) {
      return duck::SinkResultType::BLOCKED;
    }
    if (std::this_thread::get_id() == busy_sender_ && queue_->NeedsSender(input.interrupt_state)) {
      return duck::SinkResultType::BLOCKED;
    }
    if (Resumes() && !LeaveOutSentRows(rows)) return duck::SinkResultType::NEED_MORE_INPUT;
    const RowTally tally = sent_ ? RowTally::Of(rows) : RowTally();
    writer.rows_in_part += rows.size();
    writer.has_large_parts |= writer.rows_in_part > kSmallPartRowsMax;
    if (writer.rows_in_part <= kLooseRowsMax) {
      auto copy = std::make_unique<duck::DataChunk>();
      copy->Initialize(duck::Allocator::DefaultAllocator(), types, rows.size());
      rows.Copy(*copy);
      queue_->Push(writer.part, {nullptr, std::move(copy), ArrowBytes(rows), tally});
    } else {
      writer.builder.Append(rows);
      writer.tally += tally;
      if (writer.builder.full()) Flush(writer);
    }
    return duck::SinkResultType::NEED_MORE_INPUT;
  }

  duck::SinkNextBatchType NextBatch(duck::ExecutionContext& /*context*/,
                                    duck::OperatorSinkNextBatchInput& input) const override {
    auto& writer = input.local_state.Cast<Writer>();
    Flush(writer);
    writer.part = writer.partition_info.batch_index.GetIndex();
    writer.rows_in_part = 0;
    ReportProgress(writer);
    return duck::SinkNextBatchType::READY;
  }

  duck::SinkCombineResultType Combine(duck::ExecutionContext& /*context*/,
                                      duck::OperatorSinkCombineInput& input) const override {
    auto& writer = input.local_state.Cast<Writer>();
    Flush(writer);
    ReportProgress(writer);
    return duck::SinkCombineResultType::FINISHED;
  }

  duck::SinkFinalizeType Finalize(duck::Pipeline&, duck::Event&, duck::ClientContext&,
                                  duck::OperatorSinkFinalizeInput&) const override {
    if (Resumes()) CheckRowsLeftOut();
    queue_->Close();
    return duck::SinkFinalizeType::READY;
  }

  duck::unique_ptr<duck::QueryResult> GetResult(duck::GlobalSinkState&) override {
    return duck::make_uniq<duck::MaterializedQueryResult>(
        statement_type, properties, names,
        duck::make_uniq<duck::ColumnDataCollection>(duck::Allocator::DefaultAllocator(), types),
        duck::ClientProperties());
  }

 private:
  struct Writer : duck::LocalSinkState {
    Writer(duck::ClientContext& context, const duck::vector<duck::LogicalType>& types)
        : builder(context, types) {}
    BatchBuilder builder;
    RowTally tally;  // of the builder's rows
    uint64_t part = 0;
    uint64_t rows_in_part = 0;
    uint64_t reported_part = 0;
    bool has_large_parts = false;
  };

  bool Resumes() const { return sent_ && sent_->rows > 0; }

  void CheckRowsLeftOut() const {
    if (left_out_ == sent_) return;
    query_.Check(Fail(Code::kMissing, Reason::kOutOfMemory,
                      "the query ran out of memory after its answer had begun, and a plan that "
                      "spills gives other first rows; narrow it, or raise the host's limits"));
  }

  // Returns whether any row is left.
  bool LeaveOutSentRows(duck::DataChunk& rows) const {
    const duck::idx_t all = rows.size();
    const duck::idx_t old = std::min(all, sent_->rows - left_out_.rows);
    if (old == 0) return true;
    rows.SetCardinality(old);
    left_out_ += RowTally::Of(rows);
    rows.SetCardinality(all);
    if (left_out_.rows == sent_->rows) CheckRowsLeftOut();
    rows.Slice(old, all - old);
    return old < all;
  }

  void Flush(Writer& writer) const {
    if (writer.builder.empty()) return;
    const size_t bytes = writer.builder.bytes();
    queue_->Push(writer.part,
                 {writer.builder.Finish(), nullptr, bytes, std::exchange(writer.tally, {})});
  }

  void ReportProgress(Writer& writer) const {
    if (!numbered_) return;
    const uint64_t first_open = writer.partition_info.min_batch_index.GetIndex();
    if (std::exchange(writer.reported_part, first_open) != first_open) queue_->Advance(first_open);
  }

  std::shared_ptr<ResultQueue> queue_;
  QueryState& query_;
  std::optional<RowTally> sent_;
  mutable RowTally left_out_;  // One thread at a time gives rows to a collector that resumes.
  size_t waiting_bytes_max_;
  std::thread::id busy_sender_;  // none if no other thread makes batches for it
  bool ordered_;
  bool numbered_;  // the plan numbers its parts; otherwise all rows are in part 0
};

}  // namespace

bool ResultQueue::HasRoom(uint64_t part, size_t waiting_bytes_max,
                          const duck::InterruptState& task) {
  const MutexLock lock(mutex_);
  if (bytes_ < bytes_max_) return true;
  // Later parts can fill the queue, and can't leave it before the first. So that one may go on.
  if ((part <= first_open_part_ || bytes_ < waiting_bytes_max) && !HasReadyPieceLocked())
    return true;
  waiting_.emplace(part, task);
  return false;
}

bool ResultQueue::NeedsSender(const duck::InterruptState& task) {
  const MutexLock lock(mutex_);
  if (!HasReadyPieceLocked() || !parts_.begin()->second.front().batch) return false;
  waiting_.emplace(first_open_part_, task);  // It does not wait for room.
  return true;
}

void ResultQueue::Push(uint64_t part, Piece piece) {
  const MutexLock lock(mutex_);
  bytes_ += piece.bytes;
  parts_[part].push_back(std::move(piece));
  if (part <= first_open_part_) NotifyLocked();
}

void ResultQueue::Advance(uint64_t part) {
  MutexLock lock(mutex_);
  if (part <= first_open_part_) return;
  first_open_part_ = part;
  NotifyLocked();
  WakeTasks(lock);
}

void ResultQueue::Close() { Advance(kNoPart); }

bool ResultQueue::closed() const {
  const MutexLock lock(mutex_);
  return first_open_part_ == kNoPart;
}

std::optional<ResultQueue::Piece> ResultQueue::Pop() {
  MutexLock lock(mutex_);
  if (!HasReadyPieceLocked()) return std::nullopt;
  const auto first = parts_.begin();
  Piece piece = std::move(first->second.front());
  first->second.pop_front();
  if (first->second.empty()) parts_.erase(first);
  bytes_ -= piece.bytes;
  // Waking every task for the room of one piece would take half of the sender's time.
  if (!HasReadyPieceLocked() || bytes_ < bytes_max_ / 2) WakeTasks(lock);
  return piece;
}

void ResultQueue::Wait(std::chrono::microseconds time_max) {
  MutexLock lock(mutex_);
  change_.wait_for(lock.native(), time_max, [&]() LACUNA_REQUIRES(mutex_) { return changed_; });
  changed_ = false;
}

void ResultQueue::WakeTasks(MutexLock& lock) {
  // The earliest parts, as far as there is room for a batch of each. Others would only come back.
  std::vector<duck::InterruptState> tasks;
  for (size_t bytes = bytes_; !waiting_.empty(); bytes += kUsualBatchBytes) {
    if (waiting_.begin()->first > first_open_part_ && bytes >= bytes_max_) break;
    tasks.push_back(std::move(waiting_.extract(waiting_.begin()).mapped()));
  }
  // A call spins until its task has been set aside, which may need the lock.
  lock.unlock();
  for (const duck::InterruptState& task : tasks) task.Callback();
}

bool ResultQueue::HasReadyPieceLocked() const {
  return !parts_.empty() && parts_.begin()->first <= first_open_part_;
}

void ResultQueue::NotifyLocked() {
  changed_ = true;
  change_.notify_one();
}

void CollectInto(duck::ClientContext& context, std::shared_ptr<ResultQueue> queue,
                 std::function<std::optional<RowTally>()> sent) {
  duck::ClientConfig::GetConfig(context).get_result_collector =
      [queue = std::move(queue), sent = std::move(sent)](
          duck::ClientContext& client,
          duck::PreparedStatementData& statement) -> duck::PhysicalOperator& {
    ChooseScheduler(client, statement.physical_plan->Root());
    return statement.physical_plan->Make<QueueCollector>(client, statement, queue, sent());
  };
}

}  // namespace lacuna::query
