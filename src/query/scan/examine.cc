#include "query/scan/examine.h"

#include <algorithm>
#include <atomic>
#include <exception>
#include <memory>
#include <utility>

#include "base/mutex.h"
#include "base/parallel.h"
#include "duckdb/execution/expression_executor.hpp"
#include "query/groups/row_values.h"
#include "query/scan/row_group_reader.h"
#include "query/scan/side_tasks.h"
#include "query/scan/sift.h"
#include "query/scan/wave_queue.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

// For one thread.
class MatchReader {
 public:
  MatchReader(duck::ClientContext& context, const ScanShape& shape,
              std::span<const Condition> values)
      : reader_(context, shape), computed_(context) {
    for (const Condition& condition : shape.conditions) {
      conditions_.push_back(std::make_unique<duck::ExpressionExecutor>(context, *condition));
    }
    duck::vector<duck::LogicalType> types;
    for (const Condition& value : values) {
      nodes_.push_back(&computed_.Add(*value));
      types.push_back(value->return_type);
    }
    if (!types.empty()) values_.Initialize(context, types);
  }

  void Read(const RowGroup& row_group, std::shared_ptr<SharedFill> fill, size_t place,
            const Examiner::Visitor& visit) {
    reader_.Open(row_group, std::move(fill));
    while (duck::DataChunk* rows = reader_.Next()) {
      if (!row_group.all_match) DropFailures(*rows);
      if (rows->size() == 0) continue;
      values_.Reset();
      computed_.Open(*rows);
      for (size_t i = 0; i < nodes_.size(); ++i)
        values_.data[i].Reference(computed_.VectorOf(*nodes_[i]));
      values_.SetCardinality(rows->size());
      if (!visit(place, values_)) return;
    }
  }

 private:
  void DropFailures(duck::DataChunk& rows) {
    for (const auto& condition : conditions_) {
      if (rows.size() == 0) return;
      duck::SelectionVector passed(rows.size());
      rows.Slice(passed, condition->SelectExpression(rows, passed));
    }
  }

  RowGroupReader reader_;
  std::vector<std::unique_ptr<duck::ExpressionExecutor>> conditions_;
  RowValues computed_;
  std::vector<RowValues::Node*> nodes_;  // of the values
  duck::DataChunk values_;
};

}  // namespace

Examiner::Examiner(duck::ClientContext& context, ScanShape shape, std::vector<Condition> values)
    : context_(context), shape_(std::move(shape)), values_(std::move(values)) {
  shape_.DropOutputs();
  const auto use = [&](size_t slot) {
    shape_.slots[slot].output = shape_.slots[slot].column != nullptr;
  };
  for (const Condition& condition : shape_.conditions) ForEachReference(*condition, use);
  for (const Condition& value : values_) ForEachReference(*value, use);
}

void Examiner::Examine(std::vector<RowGroup> row_groups, const Visitor& visit,
                       const std::vector<bool>& unread) const {
  QueryState& query = QueryState::Of(context_);
  Sift(context_, shape_, row_groups);
  WaveQueue waves(query, shape_);
  waves.Add(std::move(row_groups));
  for (size_t first_place = 0; !waves.empty();) {
    const std::shared_ptr<const Wave> wave = waves.Next();
    waves.DoChores();
    ExamineWave(*wave, first_place, visit, unread);
    first_place += wave->row_groups.size();
  }
  query.FinishFills();
}

void Examiner::ExamineWave(const Wave& wave, size_t first_place, const Visitor& visit,
                           const std::vector<bool>& unread) const {
  std::vector<size_t> read;
  for (size_t i = 0; i < wave.row_groups.size(); ++i) {
    if (unread.empty() || !unread[first_place + i]) read.push_back(i);
  }
  std::atomic<size_t> next = 0;
  RunBesideEngine(context_, read.size(), [&] {
    try {
      MatchReader reader(context_, shape_, values_);
      for (size_t i = next++; i < read.size(); i = next++) {
        reader.Read(wave.row_groups[read[i]], wave.fill, first_place + read[i], visit);
      }
    } catch (const std::exception&) {
      next = read.size();
      throw;
    }
  });
}

void RunBesideEngine(duck::ClientContext& context, size_t threads_max,
                     const std::function<void()>& work) {
  const size_t threads = std::min(threads_max, ThreadsBesideEngine(context));
  Mutex mutex;
  std::exception_ptr failure;
  const Status status = ParallelFor(threads, threads, [&](size_t) {
    try {
      work();
    } catch (const std::exception&) {
      const MutexLock lock(mutex);
      if (!failure) failure = std::current_exception();
    }
    return Status();
  });
  QueryState::Of(context).Check(status);
  if (failure) std::rethrow_exception(failure);
}

}  // namespace lacuna::query
