#include "query/scan/probe.h"

#include <algorithm>
#include <exception>
#include <map>
#include <mutex>
#include <utility>

#include "base/parallel.h"
#include "duckdb/execution/expression_executor.hpp"
#include "duckdb/parallel/task_scheduler.hpp"
#include "query/scan/row_group_reader.h"
#include "query/scan/wave.h"
#include "query/types/bound_values.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::idx_t;

constexpr uint64_t kWaveRowGroupsMax = 2048;

// What a row group has to offer.
struct Finding {
  uint64_t rows = 0;        // that match; it stops counting at the goal's
  std::vector<Rank> ranks;  // with a key: the earliest of those rows, in no order
};

void KeepEarliest(std::vector<Rank>& ranks, uint64_t count, const Ranking& ranking) {
  if (ranks.size() < count) return;
  std::ranges::nth_element(ranks, ranks.begin() + static_cast<ptrdiff_t>(count - 1), ranking);
  ranks.resize(count);
}

// Reads row groups for a goal, on one thread.
class Examiner {
 public:
  Examiner(duck::ClientContext& context, const ScanShape& shape, const Goal& goal)
      : goal_(goal), reader_(context, shape) {
    for (const Condition& condition : shape.conditions) {
      conditions_.push_back(std::make_unique<duck::ExpressionExecutor>(context, *condition));
    }
    if (goal.key) key_.emplace(context, *goal.key->value);
  }

  // Rows that come after `last` are of no interest.
  Finding Examine(const RowGroup& row_group, const Wave& wave, std::optional<Rank> last) {
    Finding finding;
    reader_.Open(row_group, wave.fill);
    while (duck::DataChunk* rows = reader_.Next()) {
      if (!row_group.all_match) DropFailures(*rows);
      finding.rows += rows->size();
      if (!key_ && finding.rows >= goal_.rows) break;
      if (!key_ || rows->size() == 0) continue;
      AddRanks(*rows, last, finding.ranks);
      if (finding.ranks.size() < 2 * goal_.rows) continue;
      KeepEarliest(finding.ranks, goal_.rows, goal_.key->ranking);
      last = finding.ranks.back();
    }
    if (key_) KeepEarliest(finding.ranks, goal_.rows, goal_.key->ranking);
    return finding;
  }

 private:
  void DropFailures(duck::DataChunk& rows) {
    for (const auto& condition : conditions_) {
      if (rows.size() == 0) return;
      duck::SelectionVector passed(rows.size());
      rows.Slice(passed, condition->SelectExpression(rows, passed));
    }
  }

  void AddRanks(duck::DataChunk& rows, const std::optional<Rank>& last, std::vector<Rank>& ranks) {
    const Ranking& ranking = goal_.key->ranking;
    const duck::LogicalType& type = goal_.key->value->return_type;
    duck::Vector keys(type);
    key_->ExecuteExpression(rows, keys);
    duck::UnifiedVectorFormat data;
    keys.ToUnifiedFormat(rows.size(), data);
    for (idx_t row = 0; row < rows.size(); ++row) {
      const idx_t index = data.sel->get_index(row);
      Rank rank = data.validity.RowIsValid(index) ? ranking.Of(BoundAt(type, data, index))
                                                  : ranking.OfNull();
      if (!last || !ranking(*last, rank)) ranks.push_back(std::move(rank));
    }
  }

  const Goal& goal_;
  RowGroupReader reader_;
  std::vector<std::unique_ptr<duck::ExpressionExecutor>> conditions_;
  std::optional<duck::ExpressionExecutor> key_;
};

ScanShape WithCondition(ScanShape shape, const Condition& condition) {
  if (condition) shape.conditions.push_back(condition);
  return shape;
}

class Probe {
 public:
  Probe(duck::ClientContext& context, const ScanShape& shape, const Goal& goal)
      : context_(context),
        query_(QueryState::Of(context)),
        goal_(goal),
        walked_(WithCondition(shape, goal.only_if)),
        examined_(walked_),
        walk_(context, walked_, goal.key) {
    examined_.DropOutputs();
    const auto use = [&](size_t slot) {
      examined_.slots[slot].output = examined_.slots[slot].column != nullptr;
    };
    for (const Condition& condition : examined_.conditions) ForEachReference(*condition, use);
    if (goal.key) ForEachReference(*goal.key->value, use);
  }

  FirstWave Start() {
    TreeWalk::Batch batch = NextBatch(goal_.rows);
    uint64_t certain_rows = 0;
    for (const RowGroup& row_group : batch.row_groups) {
      certain_rows += row_group.all_match ? row_group.rows : 0;
    }
    const bool outranks_the_rest = !goal_.key || !walk_.MayBeat(batch.last, goal_.keep_ties);
    return {std::move(batch.row_groups),
            walk_.done() || (certain_rows >= goal_.rows && outranks_the_rest)};
  }

  std::vector<RowGroup> Run() {
    FirstWave first = Start();
    if (first.decides) return std::move(first.row_groups);
    return goal_.key ? FindEarliest(std::move(first.row_groups))
                     : FindFirst(std::move(first.row_groups));
  }

 private:
  struct Winner {
    Rank rank;
    std::shared_ptr<const RowGroup> row_group;
  };

  TreeWalk::Batch NextBatch(uint64_t rows_lacking) {
    const TreeWalk::Amount amount = {wave_size_, rows_lacking,
                                     query_.options().scan_footer_bytes_max};
    wave_size_ = std::min(2 * wave_size_, kWaveRowGroupsMax);
    return walk_.Next(amount);
  }

  std::vector<RowGroup> FindFirst(std::vector<RowGroup> batch) {
    std::vector<RowGroup> deciding;
    uint64_t rows = 0;
    for (; !batch.empty(); batch = NextBatch(goal_.rows - rows).row_groups) {
      std::vector<RowGroup> in_doubt;
      std::ranges::remove_copy_if(batch, std::back_inserter(in_doubt), &RowGroup::all_match);
      const std::vector<Finding> findings = Examine(std::move(in_doubt), std::nullopt);
      auto finding = findings.begin();
      for (RowGroup& row_group : batch) {
        const uint64_t found = row_group.all_match ? row_group.rows : (finding++)->rows;
        if (found > 0) deciding.push_back(std::move(row_group));
        rows += found;
        if (rows >= goal_.rows) return deciding;
      }
    }
    return deciding;
  }

  std::vector<RowGroup> FindEarliest(std::vector<RowGroup> batch) {
    std::vector<Winner> winners;
    std::optional<Rank> last;
    while (!batch.empty()) {
      std::vector<Finding> findings = Examine(batch, last);
      for (size_t i = 0; i < batch.size(); ++i) {
        const auto row_group = std::make_shared<const RowGroup>(std::move(batch[i]));
        for (Rank& rank : findings[i].ranks) winners.push_back({std::move(rank), row_group});
      }
      std::ranges::stable_sort(winners, goal_.key->ranking, &Winner::rank);
      if (winners.size() >= goal_.rows) {
        last = winners[goal_.rows - 1].rank;
        DropLosers(winners);
        walk_.StopAt(*last, goal_.keep_ties);
      }
      batch = NextBatch(goal_.rows - std::min(goal_.rows, winners.size())).row_groups;
    }
    std::map<uint64_t, const RowGroup*> distinct;
    for (const Winner& winner : winners) {
      distinct[winner.row_group->first_row] = winner.row_group.get();
    }
    for (const auto& [first_row, row_group] : distinct) batch.push_back(*row_group);
    return batch;
  }

  // `winners` is in order. Of those that only tie, one for each row group is enough.
  void DropLosers(std::vector<Winner>& winners) const {
    size_t kept = goal_.rows;
    const Rank last = winners[kept - 1].rank;
    for (size_t i = kept; goal_.keep_ties && i < winners.size(); ++i) {
      if (goal_.key->ranking(last, winners[i].rank)) break;
      if (winners[i].row_group != winners[kept - 1].row_group) winners[kept++] = winners[i];
    }
    winners.resize(kept);
  }

  std::vector<Finding> Examine(std::vector<RowGroup> row_groups, const std::optional<Rank>& last) {
    const Wave wave = StartWave(query_, examined_, std::move(row_groups));
    std::vector<Finding> findings(wave.row_groups.size());
    const size_t threads = std::min<size_t>(
        findings.size(), duck::TaskScheduler::GetScheduler(context_).NumberOfThreads());
    std::atomic<size_t> next = 0;
    std::mutex mutex;
    std::exception_ptr failure;
    const Status status = ParallelFor(threads, threads, [&](size_t) {
      try {
        Examiner examiner(context_, examined_, goal_);
        for (size_t i = next++; i < findings.size(); i = next++) {
          findings[i] = examiner.Examine(wave.row_groups[i], wave, last);
        }
      } catch (const std::exception&) {
        next = findings.size();
        const std::lock_guard lock(mutex);
        if (!failure) failure = std::current_exception();
      }
      return Status();
    });
    query_.Check(status);
    if (failure) std::rethrow_exception(failure);
    query_.FinishFills();
    return findings;
  }

  duck::ClientContext& context_;
  QueryState& query_;
  const Goal& goal_;
  ScanShape walked_;
  ScanShape examined_;  // only the columns that the goal looks at
  TreeWalk walk_;
  uint64_t wave_size_ = 1;
};

}  // namespace

std::vector<RowGroup> DecidingRowGroups(duck::ClientContext& context, const ScanShape& shape,
                                        std::span<const Goal> goals) {
  std::vector<RowGroup> all;
  for (const Goal& goal : goals) {
    std::ranges::move(Probe(context, shape, goal).Run(), std::back_inserter(all));
  }
  SortAndDeduplicate(all);
  return all;
}

FirstWave FirstWaveOf(duck::ClientContext& context, const ScanShape& shape, const Goal& goal) {
  return Probe(context, shape, goal).Start();
}

}  // namespace lacuna::query
