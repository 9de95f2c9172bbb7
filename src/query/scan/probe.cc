#include "query/scan/probe.h"

#include <algorithm>
#include <map>
#include <utility>

#include "duckdb/common/vector_operations/vector_operations.hpp"
#include "query/scan/braids.h"
#include "query/scan/examine.h"
#include "query/scan/wave.h"
#include "query/types/bound_values.h"

namespace lacuna::query {
namespace {

using duck::idx_t;

constexpr uint64_t kHeldCheckFooterBytesMax = uint64_t{16} << 20;
// So many rows give a bound that few of the others pass.
constexpr uint64_t kFirstRowsRanked = 128;

// What a row group has to offer.
struct Finding {
  uint64_t rows = 0;         // that match; it stops counting at the goal's
  std::vector<Rank> ranks;   // with a key: the earliest of those rows, in no order
  std::optional<Rank> last;  // rows that come after it are of no interest
};

void KeepEarliest(std::vector<Rank>& ranks, uint64_t count, const Ranking& ranking) {
  if (ranks.size() < count) return;
  std::ranges::nth_element(ranks, ranks.begin() + static_cast<ptrdiff_t>(count - 1), ranking);
  ranks.resize(count);
}

// Leaves out most rows that come after `last`, far faster than ranking each would.
void DropLater(duck::DataChunk& keys, const Ranking& ranking, const Rank& last) {
  if (last.tier != Rank::Tier::kValue) return;
  const duck::LogicalType& type = keys.data[0].GetType();
  std::optional<duck::Value> end =
      ValueAtEnd(type, last.value, ranking.descending ? End::kMin : End::kMax);
  if (const auto* text = std::get_if<std::string>(&last.value)) {
    end = duck::Value::BLOB_RAW(*text);
    end->Reinterpret(type);
  }
  if (!end) return;
  duck::Vector limit(*end);
  duck::SelectionVector rest(keys.size());
  const idx_t later = ranking.descending
                          ? duck::VectorOperations::LessThan(keys.data[0], limit, nullptr,
                                                             keys.size(), nullptr, &rest)
                          : duck::VectorOperations::GreaterThan(keys.data[0], limit, nullptr,
                                                                keys.size(), nullptr, &rest);
  keys.Slice(rest, keys.size() - later);
}

void RankAll(duck::DataChunk& keys, const Goal& goal, Finding& finding) {
  const Ranking& ranking = goal.key->ranking;
  const duck::LogicalType& type = goal.key->value->return_type;
  if (finding.last) DropLater(keys, ranking, *finding.last);
  duck::UnifiedVectorFormat data;
  keys.data[0].ToUnifiedFormat(keys.size(), data);
  for (idx_t row = 0; row < keys.size(); ++row) {
    const idx_t index = data.sel->get_index(row);
    Rank rank =
        data.validity.RowIsValid(index) ? ranking.Of(BoundAt(type, data, index)) : ranking.OfNull();
    if (!finding.last || !ranking(*finding.last, rank)) finding.ranks.push_back(std::move(rank));
  }
  if (finding.ranks.size() < 2 * goal.rows) return;
  KeepEarliest(finding.ranks, goal.rows, ranking);
  finding.last = finding.ranks.back();
}

void AddRanks(duck::DataChunk& keys, const Goal& goal, Finding& finding) {
  const idx_t first = std::max(kFirstRowsRanked, 2 * goal.rows);
  if (!finding.last && first < keys.size()) {
    duck::DataChunk head;
    head.InitializeEmpty(keys.GetTypes());
    head.Reference(keys);
    head.SetCardinality(first);
    RankAll(head, goal, finding);
    keys.Slice(first, keys.size() - first);
  }
  RankAll(keys, goal, finding);
}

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
        scanned_(shape),
        walked_(WithCondition(shape, goal.only_if)),
        examiner_(context, walked_,
                  goal.key ? std::vector{goal.key->value} : std::vector<Condition>()),
        walk_(context, walked_, goal.key),
        blind_(goal.key && !CompileBounds(context, *goal.key->value)),
        wave_size_(blind_ ? kWaveRowGroupsMax : 1) {}

  FirstWave Start() {
    TreeWalk::Batch batch = NextBatch(goal_.rows);
    Count(batch);
    // A row that only ties still wins if it comes earlier in the table.
    uint64_t ties_kept_before = goal_.keep_ties ? UINT64_MAX : 0;
    for (const RowGroup& row_group : batch.row_groups)
      ties_kept_before = std::max(ties_kept_before, EndOf(row_group));
    const bool outranks_the_rest = !goal_.key || !walk_.MayBeat(batch.last, ties_kept_before);
    unordered_ = goal_.key && walk_.MostMayBeat(batch.last);
    return {std::move(batch.row_groups),
            !blind_ && (walk_.done() || (certain_rows_ >= goal_.rows && outranks_the_rest))};
  }

  // Empty if it is quicker to scan every row group.
  std::optional<std::vector<RowGroup>> Run() {
    FirstWave first = Start();
    if (first.decides) return std::move(first.row_groups);
    if (goal_.key && !RanksFit()) return DecideByBounds(std::move(first.row_groups));
    if (goal_.recall != nullptr) known_ = goal_.recall(context_, examiner_.shape(), goal_);
    if (unordered_ && AllAreHeld(walked_, examiner_.shape())) {
      // The scan may read columns that the probe does not, such as that of a proven filter.
      if (!SparesColumns() && AllAreHeld(scanned_, scanned_)) return std::nullopt;
      wave_size_ = kWaveRowGroupsMax;
    }
    return goal_.key ? FindEarliest(std::move(first.row_groups))
                     : FindFirst(std::move(first.row_groups));
  }

 private:
  struct Winner {
    Rank rank;
    std::shared_ptr<const RowGroup> row_group;
  };

  // They can't be spilled. Without an order, each row group of a wave offers as many as the goal.
  bool RanksFit() const {
    const uint64_t copies = unordered_ ? 64 : 4;
    return goal_.rows * copies * sizeof(Winner) <= query_.options().memory_bytes_max;
  }

  void Count(const TreeWalk::Batch& batch) {
    for (const RowGroup& row_group : batch.row_groups) {
      certain_rows_ += row_group.all_match ? row_group.rows : 0;
    }
    if (goal_.key && goal_.key->ranking(last_counted_, batch.last)) last_counted_ = batch.last;
  }

  // Once enough rows are certain, none that comes after all of them can win.
  std::optional<std::vector<RowGroup>> DecideByBounds(std::vector<RowGroup> deciding) {
    if (blind_) return std::nullopt;
    for (bool stopped = false; !walk_.done();) {
      if (certain_rows_ >= goal_.rows && !std::exchange(stopped, true))
        walk_.StopAt(last_counted_, /*keep_ties=*/true);
      TreeWalk::Batch batch = NextBatch(goal_.rows - std::min(goal_.rows, certain_rows_));
      Count(batch);
      std::ranges::move(batch.row_groups, std::back_inserter(deciding));
    }
    return deciding;
  }

  bool SparesColumns() const {
    const auto is_filtered = [&](size_t slot) {
      return std::ranges::any_of(walked_.filters, [&](const SlotFilter& one) {
        return one.slot == slot && one.enforced();
      });
    };
    for (size_t slot = 0; slot < walked_.slots.size(); ++slot) {
      if (walked_.slots[slot].output && !examiner_.shape().slots[slot].output && !is_filtered(slot))
        return true;
    }
    return false;
  }

  // Small waves spare fetches. Where there are none to spare, they only leave threads idle.
  bool AllAreHeld(const ScanShape& walked, const ScanShape& read) const {
    TreeWalk walk(context_, walked);
    if (!walk.FootersFit(kHeldCheckFooterBytesMax)) return false;
    auto all = walk.Next({.footer_bytes = kHeldCheckFooterBytesMax}).row_groups;
    return query_.Take(query_.source().MissingBytes(ListNeeds(read, all))) == 0;
  }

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
        for (Rank& rank : findings[i].ranks) {
          if (!last || !goal_.key->ranking(*last, rank))
            winners.push_back({std::move(rank), row_group});
        }
      }
      std::ranges::sort(winners, [&](const Winner& a, const Winner& b) { return Precedes(a, b); });
      if (winners.size() >= goal_.rows) {
        last = winners[goal_.rows - 1].rank;
        walk_.StopAt(*last, goal_.keep_ties, DropLosers(winners));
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

  // Ties go by the table's order, so that the same rows win however the waves fall.
  bool Precedes(const Winner& a, const Winner& b) const {
    const Ranking& ranking = goal_.key->ranking;
    if (ranking(a.rank, b.rank)) return true;
    return !ranking(b.rank, a.rank) && a.row_group->first_row < b.row_group->first_row;
  }

  // `winners` is in order. Of those that only tie, one for each row group is enough. Returns the
  // row of the table from which on a tie loses.
  uint64_t DropLosers(std::vector<Winner>& winners) const {
    size_t kept = goal_.rows;
    const Rank last = winners[kept - 1].rank;
    uint64_t end = goal_.keep_ties ? UINT64_MAX : 0;
    for (size_t i = kept; i-- > 0;) {
      if (goal_.key->ranking(winners[i].rank, last)) break;
      if (i + 1 == kept || winners[i].row_group != winners[i + 1].row_group)
        end = std::max(end, EndOf(*winners[i].row_group));
    }
    for (size_t i = kept; i < winners.size(); ++i) {
      if (goal_.key->ranking(last, winners[i].rank) || winners[i].row_group->first_row >= end)
        break;
      if (winners[i].row_group != winners[kept - 1].row_group) winners[kept++] = winners[i];
    }
    winners.resize(kept);
    return end;
  }

  std::vector<Finding> Examine(std::vector<RowGroup> row_groups, const std::optional<Rank>& last) {
    std::vector<Finding> findings(row_groups.size(), {.last = last});
    std::vector<bool> known(row_groups.size());
    std::vector<size_t> to_keep;
    auto recalled = known_ ? known_->Find(row_groups) : decltype(known_->Find({}))();
    for (size_t place = 0; place < recalled.size(); ++place) {
      known[place] = recalled[place].has_value();
      if (known[place]) {
        findings[place].ranks = *std::move(recalled[place]);
      } else if (known_->IsWorthKeeping(row_groups[place])) {
        findings[place].last.reset();  // The next query's may be later.
        to_keep.push_back(place);
      }
    }
    examiner_.Examine(
        std::move(row_groups),
        [&](size_t place, duck::DataChunk& keys) {
          Finding& finding = findings[place];
          finding.rows += keys.size();
          if (goal_.key) AddRanks(keys, goal_, finding);
          return goal_.key || finding.rows < goal_.rows;
        },
        known);
    for (Finding& finding : findings) {
      if (goal_.key) KeepEarliest(finding.ranks, goal_.rows, goal_.key->ranking);
    }
    for (const size_t place : to_keep) known_->Keep(place, findings[place].ranks);
    return findings;
  }

  duck::ClientContext& context_;
  QueryState& query_;
  const Goal& goal_;
  const ScanShape& scanned_;
  ScanShape walked_;
  Examiner examiner_;
  TreeWalk walk_;
  std::unique_ptr<KnownRanks> known_;
  const bool blind_;  // bounds say nothing about the key
  uint64_t wave_size_;
  uint64_t certain_rows_ = 0;  // of the batches that were counted
  Rank last_counted_;          // none of their rows comes after this
  bool unordered_ = false;     // the first wave overlaps most of the other row groups
};

}  // namespace

std::optional<std::vector<RowGroup>> DecidingRowGroups(duck::ClientContext& context,
                                                       const ScanShape& shape,
                                                       std::span<const Goal> goals) {
  std::vector<RowGroup> all;
  for (const Goal& goal : goals) {
    auto deciding = Probe(context, shape, goal).Run();
    if (!deciding) return ListRowGroups(context, shape);
    std::ranges::move(*deciding, std::back_inserter(all));
  }
  SortAndDeduplicate(all);
  return all;
}

FirstWave FirstWaveOf(duck::ClientContext& context, const ScanShape& shape, const Goal& goal) {
  return Probe(context, shape, goal).Start();
}

}  // namespace lacuna::query
