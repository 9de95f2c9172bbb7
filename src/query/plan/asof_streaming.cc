#include "query/plan/asof_streaming.h"

#include <algorithm>
#include <utility>

#include "duckdb/planner/operator/logical_set_operation.hpp"
#include "query/order/key_columns.h"
#include "query/plan/hashed_lists.h"
#include "query/plan/indexed_asof.h"
#include "query/plan/memory_steps.h"
#include "query/scan/braids.h"
#include "query/scan/part_bounds.h"
#include "query/scan/side_tasks.h"
#include "query/scan/table_scan.h"

namespace lacuna::query {
namespace {

using duck::LogicalOperator;
using Type = duck::LogicalOperatorType;

// With fewer, the left side's keys may spare much of the right side.
constexpr uint64_t kLeftRowsMin = 200'000;
// What the join that holds both sides takes, with a few right rows for each.
constexpr uint64_t kHeldBytesPerLeftRow = 256;
constexpr size_t kThreadsPerLeftPart = 4;
// How much of the right side's footers is loaded just to learn whether its chunks are held.
constexpr uint64_t kFooterBytesMax = uint64_t{16} << 20;
// Only a share of the memory keeps right rows.
constexpr uint64_t kMemoryPerRightRow = 200;
constexpr size_t kPartsSampled = 64;
constexpr size_t kMeetingsPerPartMax = 4;

// Whether it can be read as repeatable parts, and all its scans pass the test.
bool IsMadeOfScans(LogicalOperator& op, const std::function<bool(const ScanPlan&)>& test) {
  if (const ScanPlan* plan = PlanOf(op))
    return test(*plan) && !op.Cast<duck::LogicalGet>().dynamic_filters;
  if (IsHashedList(op) || CanHashList(op)) return IsMadeOfScans(*op.children[0], test);
  const bool passes =
      op.type == Type::LOGICAL_PROJECTION || op.type == Type::LOGICAL_FILTER ||
      (op.type == Type::LOGICAL_UNION && op.Cast<duck::LogicalSetOperation>().setop_all);
  return passes && std::ranges::none_of(op.expressions, &duck::Expression::IsVolatile) &&
         std::ranges::all_of(op.children, [&](auto& child) { return IsMadeOfScans(*child, test); });
}

struct Side {
  const Lineage* lineage;
  ScanShape shape;
  std::vector<RowGroup> row_groups;
  uint64_t certain_rows = 0;  // that the bounds show to pass its filters
};

std::optional<Side> SideOf(duck::ClientContext& context, const Lineage& scan,
                           uint64_t footer_bytes_max) {
  Side side = {&scan, ShapeOf(scan.scan())};
  TreeWalk walk(context, side.shape);
  if (footer_bytes_max <= kFooterBytesMax && !walk.FootersFit(footer_bytes_max))
    return std::nullopt;
  side.row_groups = walk.Next({.footer_bytes = footer_bytes_max}).row_groups;
  if (!walk.done()) return std::nullopt;
  for (const RowGroup& row_group : side.row_groups)
    side.certain_rows += row_group.all_match ? row_group.rows : 0;
  return side;
}

// Only the left side's row groups are shared out among threads.
std::optional<Side> LargeSide(duck::ClientContext& context, const Lineage& scan) {
  if (TableOf(scan.scan()).root->tree.summary.rows < kLeftRowsMin ||
      !scan.plan().late_conditions.empty())
    return std::nullopt;
  auto side = SideOf(context, scan, QueryState::Of(context).options().scan_footer_bytes_max);
  const bool is_large =
      side && side->certain_rows >= kLeftRowsMin &&
      side->row_groups.size() * kThreadsPerLeftPart >= ThreadsBesideEngine(context);
  return is_large ? std::move(side) : std::nullopt;
}

bool IsHeld(duck::ClientContext& context, Side& side) {
  QueryState& query = QueryState::Of(context);
  return query.Take(query.source().MissingBytes(ListNeeds(side.shape, side.row_groups))) == 0;
}

// Only for an estimate, since it takes corrected rows to be like those around them.
BoundsList BoundsOn(duck::ClientContext& context, const Side& side, const duck::Expression& value) {
  const ExpressionPtr scanned = side.lineage->Translate(value);
  if (!scanned) return BoundsList(side.row_groups.size());
  return BoundsOfExpression(context, *scanned, side.row_groups.size(), [&](size_t slot) {
    return BoundsOfSlot(side.shape.slots[slot], LargestStrands(side.row_groups));
  });
}

// Whether a right row group's keys and times meet those of only a few on the left, on average,
// and those that a left one meets fit in memory together.
bool AreInLikeOrder(duck::ClientContext& context, const duck::LogicalComparisonJoin& join,
                    const Side& left, const Side& right) {
  std::vector<std::pair<BoundsList, BoundsList>> bounds;
  for (const duck::JoinCondition& one : join.conditions)
    bounds.emplace_back(BoundsOn(context, left, *one.left), BoundsOn(context, right, *one.right));
  size_t meetings = 0;
  size_t met = 0;
  uint64_t rows_met = 0;
  const size_t step = 1 + (right.row_groups.size() / kPartsSampled);
  for (size_t r = 0; r < right.row_groups.size(); r += step) {
    const size_t before = meetings;
    for (size_t l = 0; l < left.row_groups.size(); ++l) {
      const auto overlap = [&](const auto& both) {
        return both.first[l].may_have_value && both.second[r].may_have_value &&
               format::MayOverlap(both.first[l], both.second[r]);
      };
      meetings += std::ranges::all_of(bounds, overlap) ? 1 : 0;
    }
    met += meetings > before ? 1 : 0;
    rows_met += (meetings - before) * right.row_groups[r].rows * step;
  }
  const uint64_t rows_each = rows_met / std::max<size_t>(left.row_groups.size(), 1);
  return meetings <= met * kMeetingsPerPartMax &&
         rows_each * kMemoryPerRightRow <= QueryState::Of(context).options().memory_bytes_max;
}

}  // namespace

bool PlanToStream(duck::ClientContext& context, duck::LogicalComparisonJoin& join,
                  std::span<const Lineage> left_scans, std::span<const Lineage> right_scans) {
  const auto is_key = [](const duck::JoinCondition& one) {
    return IsKeyType(one.right->return_type) && !one.right->IsVolatile();
  };
  if (!CanIndex(context, join) || !std::ranges::all_of(join.conditions, is_key) ||
      !IsMadeOfScans(*join.children[1], [](const ScanPlan&) { return true; })) {
    return false;
  }
  const EngineOptions& options = QueryState::Of(context).options();
  const bool has_failed = HasTakenStep(context, MemoryStep::kStreamAsofJoins);
  const bool must = HasTakenStep(context, MemoryStep::kStreamAnyAsofJoin);
  std::optional<Side> left;
  if (left_scans.size() == 1)
    left = has_failed ? SideOf(context, left_scans[0], options.scan_footer_bytes_max)
                      : LargeSide(context, left_scans[0]);
  if (!must && !left) return false;
  const bool is_short =
      must || has_failed || left->certain_rows * kHeldBytesPerLeftRow > options.memory_bytes_max;
  std::vector<Side> rights;
  for (const Lineage& scan : right_scans) {
    auto right = SideOf(context, scan, is_short ? options.scan_footer_bytes_max : kFooterBytesMax);
    if (!right || (!is_short && !IsHeld(context, *right))) return false;
    if (!must && !AreInLikeOrder(context, join, *left, *right)) return false;
    rights.push_back(*std::move(right));
  }
  for (Side& right : rights)
    right.lineage->plan().unfetched = std::make_shared<Wave>(std::move(right.row_groups));
  HashLongInLists(context, join.children[1]);
  return true;
}

bool IsLookedInto(LogicalOperator& side) {
  return IsMadeOfScans(side, [](const ScanPlan& plan) { return plan.unfetched != nullptr; });
}

}  // namespace lacuna::query
