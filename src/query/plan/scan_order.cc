#include "query/plan/scan_order.h"

#include <algorithm>
#include <map>
#include <optional>
#include <utility>

#include "duckdb/planner/operator/logical_projection.hpp"
#include "query/order/parts.h"
#include "query/plan/hashed_lists.h"
#include "query/plan/lineage.h"
#include "query/scan/braids.h"
#include "query/scan/part_bounds.h"
#include "query/scan/table_scan.h"

namespace lacuna::query {
namespace {

using Type = duck::LogicalOperatorType;

std::optional<Lineage> LineageOf(duck::LogicalOperator& op) {
  if (PlanOf(op) != nullptr) return Lineage(op.Cast<duck::LogicalGet>());
  if (op.type == Type::LOGICAL_FILTER || IsHashedList(op) || CanHashList(op))
    return LineageOf(*op.children[0]);
  if (op.type != Type::LOGICAL_PROJECTION) return std::nullopt;
  std::optional<Lineage> lineage = LineageOf(*op.children[0]);
  for (size_t i = 0; lineage && i < op.expressions.size(); ++i)
    lineage->Define({op.Cast<duck::LogicalProjection>().table_index, i},
                    lineage->Translate(*op.expressions[i]));
  return lineage;
}

const ScanFile* FileOf(const RowGroup& unit) { return LargestStrand(unit).file.get(); }

// A file goes after those that begin before it ends, so that it needs none of them early.
void SortFiles(std::vector<RowGroup>& all, const std::vector<Extent>& extents) {
  std::map<const ScanFile*, Extent> files;
  for (size_t i = 0; i < all.size(); ++i) {
    Extent& file = files.try_emplace(FileOf(all[i]), extents[i]).first->second;
    file = {std::min(file.first, extents[i].first), std::max(file.last, extents[i].last)};
  }
  std::map<uint32_t, uint32_t> reach;  // how far the files go that have begun by each place
  for (const auto& [file, extent] : files)
    reach[extent.first] = std::max(reach[extent.first], extent.last);
  for (uint32_t so_far = 0; auto& [first, last] : reach) last = so_far = std::max(so_far, last);
  std::ranges::stable_sort(all, {}, [&](const RowGroup& one) {
    const Extent& file = files[FileOf(one)];
    return std::pair(std::prev(reach.upper_bound(file.last))->second, file.first);
  });
}

}  // namespace

bool CanReorderScan(duck::LogicalOperator& input) {
  const std::optional<Lineage> lineage = LineageOf(input);
  return lineage && (lineage->plan().wave || lineage->plan().unfetched);
}

void ReorderScan(duck::ClientContext& context, duck::LogicalOperator& input,
                 const duck::BoundOrderByNode& key) {
  const Lineage lineage = LineageOf(input).value();
  std::shared_ptr<const Wave>& listed =
      lineage.plan().wave ? lineage.plan().wave : lineage.plan().unfetched;
  auto wave = std::make_shared<Wave>(*listed);
  std::vector<RowGroup>& all = wave->row_groups;
  const Ranking ranking = RankingOf(key);
  if (ranking.descending) std::ranges::reverse(all);
  if (const ExpressionPtr value = lineage.Translate(*key.expression)) {
    const ScanShape shape = ShapeOf(lineage.scan());
    const auto of_slot = [&](size_t slot) { return BoundsOfSlot(shape.slots[slot], all); };
    const std::vector<Extent> extents =
        ExtentsOf(BoundsOfExpression(context, *value, all.size(), of_slot), ranking);
    SortFiles(all, extents);
  }
  listed = std::move(wave);
}

}  // namespace lacuna::query
