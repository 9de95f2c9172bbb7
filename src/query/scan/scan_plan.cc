#include "query/scan/scan_plan.h"

#include <algorithm>
#include <utility>

#include "duckdb/planner/expression/bound_comparison_expression.hpp"
#include "duckdb/planner/filter/constant_filter.hpp"
#include "query/scan/sift.h"
#include "query/types/bound_values.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

constexpr uint64_t kOnDemandWaveMax = 256;
// How much of its footers such a scan loads just to learn whether all its chunks are held.
constexpr uint64_t kOnDemandFooterBytesMax = uint64_t{16} << 20;
// Below this much work, waking another thread costs more than it saves.
constexpr uint64_t kRowsPerThreadMin = 8192;
constexpr uint64_t kRowGroupCostInRows = 512;
// A thread holds a row group's chunks, and a decompressed page and a dictionary of each.
constexpr uint64_t kMemoryPerChunkByte = 6;
constexpr size_t kRowGroupsSampled = 16;

// It holds for nulls too.
Condition IsNotAfter(const SortKey& key, const duck::Value& last) {
  using duck::ExpressionType;
  auto is_after = duck::make_uniq<duck::BoundComparisonExpression>(
      key.ranking.descending ? ExpressionType::COMPARE_LESSTHAN
                             : ExpressionType::COMPARE_GREATERTHAN,
      key.value->Copy(), Constant(last));
  return std::make_shared<duck::BoundComparisonExpression>(ExpressionType::COMPARE_DISTINCT_FROM,
                                                           std::move(is_after),
                                                           Constant(duck::Value::BOOLEAN(true)));
}

// Empty unless all that the scan could need is held.
std::optional<size_t> ThreadsIfHeld(duck::ClientContext& context, const ScanShape& shape) {
  QueryState& query = QueryState::Of(context);
  TreeWalk walk(context, shape);
  if (!walk.FootersFit(kOnDemandFooterBytesMax)) return std::nullopt;
  auto all = walk.Next({.footer_bytes = kOnDemandFooterBytesMax}).row_groups;
  if (query.Take(query.source().MissingBytes(ListNeeds(shape, all))) > 0) return std::nullopt;
  return UsefulThreads(query, shape, all);
}

// It always looks at them all, so that no run needs footers that an earlier one did without.
bool AreAllHeld(duck::ClientContext& context, const LaterScan* later) {
  bool all = true;
  for (; later != nullptr; later = later->next.get()) {
    if (!later->is_held.load().has_value())
      later->is_held = ThreadsIfHeld(context, later->shape).has_value();
    all = all && *later->is_held.load();
  }
  return all;
}

}  // namespace

RowGroupFeed::RowGroupFeed(duck::ClientContext& context, const ScanShape& shape,
                           const ScanPlan& plan)
    : context_(context),
      query_(QueryState::Of(context)),
      shape_(shape),
      plan_(plan),
      waves_(query_, shape) {
  std::optional<std::vector<RowGroup>> all;
  if (plan.sifted) {
    all = *plan.sifted;
  } else if (!plan.wave && !plan.on_demand && !plan.many_waves) {
    all = plan.goals.empty() ? ListRowGroups(context, shape)
                             : DecidingRowGroups(context, shape, plan.goals);
    if (all) Sift(context, shape, *all);
  }
  if (plan.wave) {
    threads_ = UsefulThreads(query_, shape_, plan.wave->row_groups);
  } else if (all) {
    threads_ = UsefulThreads(query_, shape_, *all);
    waves_.Add(*std::move(all));
  } else {
    walk_.emplace(context, shape, plan.on_demand ? plan.on_demand->key : std::nullopt);
    Walk();
  }
  // The engine sets up all its scans at once, and may read this one only when others have ended.
  // Its room would be idle until then.
  const bool in_series = query_.series_fill_bytes() > 0;
  Adopt(plan.wave ? plan.wave : in_series ? std::make_shared<Wave>() : waves_.Next());
  if (plan.on_demand) threads_ = ThreadsIfHeld(context, shape).value_or(1);
  if (!AreAllHeld(context, plan.later.get())) threads_ = 1;
  threads_ = std::min(threads_, waves_.threads_max());
}

void RowGroupFeed::Adopt(std::shared_ptr<const Wave> wave) {
  wave_ = std::move(wave);
  given_ = 0;
  awaited_.clear();
  needing_nothing_.clear();
  if (!plan_.any_order || wave_->shares_fill || !wave_->fill) return;
  if (wave_->fill->fill->Progress().chunks_missing == 0) return;
  std::vector<uint32_t> chunks;
  for (size_t i = 0; i < wave_->row_groups.size(); ++i) {
    const RowGroup& row_group = wave_->row_groups[i];
    chunks.clear();
    shape_.AppendChunks(row_group, chunks);
    // The fill won't announce a row group that needs no chunk, a file's second name, or a braid.
    if (chunks.empty() && row_group.strands.empty()) {
      needing_nothing_.push_back(i);
    } else if (chunks.empty() ||
               !awaited_.try_emplace({row_group.fill_file, row_group.index}, i).second) {
      awaited_.clear();
      return;
    }
  }
}

void RowGroupFeed::Walk() {
  waves_.FinishAll();
  if (has_walked_) query_.FinishFills();  // Or the last wave's trials would keep their room.
  TreeWalk::Amount amount = {.footer_bytes = query_.options().scan_footer_bytes_max / 2};
  ScanShape wanted = shape_;
  if (plan_.on_demand) {
    ApplyCutOff(wanted);
    amount.row_groups = std::exchange(wave_size_, std::min(2 * wave_size_, kOnDemandWaveMax));
  }
  std::vector<RowGroup> row_groups = walk_->Next(amount).row_groups;
  Sift(context_, wanted, row_groups,
       plan_.on_demand && has_walked_ ? Matches::kRare : Matches::kUnknown);
  if (!std::exchange(has_walked_, true)) threads_ = UsefulThreads(query_, shape_, row_groups);
  waves_.Add(std::move(row_groups));
}

bool RowGroupFeed::NextWave() {
  if (!walk_ && waves_.empty() && query_.series_fill_bytes() == 0) return false;
  // The last wave's footers and pins go when its fill is finished and its last row group is read.
  wave_.reset();
  if (walk_ && waves_.empty()) Walk();
  Adopt(waves_.Next());
  if (wave_->row_groups.empty()) waves_.FinishAll();
  return !wave_->row_groups.empty();
}

void RowGroupFeed::ApplyCutOff(ScanShape& wanted) {
  if (!plan_.on_demand->cut_off) return;
  duck::DynamicFilterData& cut_off = *plan_.on_demand->cut_off;
  const std::scoped_lock lock(cut_off.lock);
  if (!cut_off.initialized) return;
  const duck::Value& last = cut_off.filter->Cast<duck::ConstantFilter>().constant;
  const SortKey& key = *plan_.on_demand->key;
  walk_->StopAt(key.ranking.LastIn(BoundsOfValue(last)), /*keep_ties=*/true);
  if (!plan_.in_union && last.type() == key.value->return_type)
    wanted.conditions.push_back(IsNotAfter(key, last));
}

std::optional<RowGroupFeed::Task> RowGroupFeed::Next() {
  waves_.DoChores();
  const MutexLock lock(mutex_);
  query_.ThrowIfStopped();
  if (given_ == wave_->row_groups.size() && !NextWave()) return std::nullopt;
  const size_t place = awaited_.empty() ? given_ : NextArrival();
  ++given_;
  return Task{wave_->row_groups[place], wave_->fill, sequence_++};
}

size_t RowGroupFeed::NextArrival() {
  if (given_ < needing_nothing_.size()) return needing_nothing_[given_];
  const size_t next = given_ - needing_nothing_.size();
  std::vector<fill::RowGroupRef>& arrivals = wave_->fill->arrivals;
  if (next == arrivals.size()) {
    const auto arrived = query_.Take(wave_->fill->fill->NextComplete());
    LACUNA_CHECK(arrived.has_value());
    arrivals.push_back(*arrived);
  }
  const auto found = awaited_.find({arrivals[next].file, arrivals[next].row_group});
  LACUNA_CHECK(found != awaited_.end());
  return awaited_.extract(found).mapped();
}

size_t UsefulThreads(const QueryState& query, const ScanShape& shape,
                     std::span<const RowGroup> row_groups) {
  uint64_t work = 0;
  std::vector<const RowGroup*> read;
  for (const RowGroup& row_group : row_groups) {
    if (row_group.ruled_out) continue;
    read.push_back(&row_group);
    work += row_group.rows + kRowGroupCostInRows;
  }
  uint64_t bytes_max = 1;
  for (size_t i = 0; i < read.size(); i += 1 + (read.size() / kRowGroupsSampled)) {
    uint64_t bytes = 0;
    for (RowGroup sampled : read[i]->stored()) {
      sampled.early_fills.clear();
      std::vector<uint32_t> chunks;
      shape.AppendChunks(sampled, chunks);
      uint64_t own = 0;
      for (const uint32_t chunk : chunks) own += sampled.file->footer->chunk_range(chunk).length;
      bytes = std::max(bytes, own);
    }
    bytes_max = std::max(bytes_max, bytes);
  }
  const uint64_t by_memory = query.options().memory_bytes_max / 2 / kMemoryPerChunkByte / bytes_max;
  return std::max<uint64_t>(1, std::min({read.size(), work / kRowsPerThreadMin, by_memory}));
}

}  // namespace lacuna::query
