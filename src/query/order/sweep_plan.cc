#include "query/order/sweep_plan.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "query/order/ordinals.h"
#include "query/query_state.h"
#include "query/scan/side_tasks.h"
#include "query/types/bound_values.h"

namespace lacuna::query {
namespace {

// Held rows may take this share of the query's memory, and the parts that are being read half as
// much.
constexpr uint64_t kPartsOfMemory = 3;
// Threads wait for each other at the end of a round's reading.
constexpr size_t kPartsPerThread = 4;

// A value that is not after `rank`, if a useful one is known.
std::optional<duck::Value> ValueAt(const Rank& rank, const duck::BoundOrderByNode& key) {
  const duck::LogicalType& type = key.expression->return_type;
  if (rank.tier == Rank::Tier::kNullLast) return duck::Value(type);
  if (rank.tier != Rank::Tier::kValue) return std::nullopt;
  if (SortsAsBytes(type)) return duck::Value::BLOB_RAW(std::get<std::string>(rank.value));
  return ValueAtEnd(type, rank.value, RankingOf(key).descending ? End::kMax : End::kMin);
}

}  // namespace

SweepPlan PlanSweep(duck::ClientContext& context, const BlockShape& shape, const Parts& parts) {
  SweepPlan plan = {.room_bytes =
                        QueryState::Of(context).options().memory_bytes_max / kPartsOfMemory};
  if (parts.size() == 0) return plan;
  const auto bytes_of = [&, each = shape.RowBytes()](uint32_t part) {
    return parts.rows_max[part] * each;
  };
  const uint64_t largest = 1 + (std::ranges::max(parts.rows_max) * shape.RowBytes());
  plan.threads =
      std::clamp<uint64_t>(plan.room_bytes / 2 / largest, 1, ThreadsBesideEngine(context));
  const duck::BoundOrderByNode& key = shape.order[0];
  const std::vector<format::Bounds> bounds = BoundsOf(context, parts, *key.expression);
  const std::vector<Extent> extents = ExtentsOf(bounds, RankingOf(key));
  std::vector<uint32_t> by_first(parts.size());
  std::iota(by_first.begin(), by_first.end(), 0);
  std::ranges::stable_sort(by_first, {}, [&](uint32_t part) { return extents[part].first; });

  std::multimap<uint32_t, uint64_t> open;  // the bytes of each part, by where it ends
  uint64_t held = 0;
  uint64_t passed = 0;
  plan.rounds.emplace_back();
  for (const uint32_t part : by_first) {
    for (; !open.empty() && open.begin()->first < extents[part].first; open.erase(open.begin()))
      passed += open.begin()->second;
    SweepPlan::Round& round = plan.rounds.back();
    const bool is_full =
        round.parts.size() >= kPartsPerThread * plan.threads || 2 * held > plan.room_bytes;
    if (is_full && 2 * passed >= held)
      round.frontier = ValueAt(RankingOf(key).FirstIn(bounds[part]), key);
    if (round.frontier) {
      plan.rounds.emplace_back();
      held -= std::exchange(passed, 0);
    }
    plan.rounds.back().parts.push_back(part);
    open.emplace(extents[part].last, bytes_of(part));
    plan.overlap_max = std::max(plan.overlap_max, open.size());
    held += bytes_of(part);
    plan.total_bytes += bytes_of(part);
    plan.peak_bytes = std::max(plan.peak_bytes, held);
  }
  return plan;
}

}  // namespace lacuna::query
