#include "query/plan/join_sides.h"

#include <vector>

#include "query/plan/small_side.h"
#include "query/scan/dependence.h"
#include "query/scan/table_scan.h"

namespace lacuna::query {
namespace {

// The engine keeps a fifth for the filters in a scan, and a fifth of that for those above it.
constexpr uint64_t kEstimateFallMax = 25;

uint64_t RowsOf(const duck::LogicalOperator& scan) {
  return TableOf(scan.Cast<duck::LogicalGet>()).root->tree.summary.rows;
}

// It leaves out those whose side decides how a repeatable sum rounds.
void ListJoined(duck::LogicalOperator& op, bool joined,
                std::vector<duck::LogicalOperator*>& scans) {
  if (joined && PlanOf(op) != nullptr && RowsOf(op) > SmallSide::kRowsMax) scans.push_back(&op);
  joined = IsJoin(op) || (joined && !MayRound(op));
  for (const auto& child : op.children) ListJoined(*child, joined, scans);
}

}  // namespace

void WeighJoinedScans(duck::ClientContext& context, duck::LogicalOperator& plan) {
  std::vector<duck::LogicalOperator*> scans;
  ListJoined(plan, /*joined=*/false, scans);
  if (scans.empty() || DependenceOf(plan) == Dependence::kVersion) return;
  const QueryState& query = QueryState::Of(context);
  query.source().NoteJoinedScans(scans.size());
  for (uint64_t bits = query.read_last; duck::LogicalOperator* scan : scans) {
    if (bits % 2 == 1) scan->SetEstimatedCardinality(RowsOf(*scan) * kEstimateFallMax);
    bits /= 2;
  }
}

}  // namespace lacuna::query
