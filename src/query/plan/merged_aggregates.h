// Answers the aggregates and top-Ns of a plan by merging partials, and spares their scans the
// listing of what earlier queries have read. journal/reuse.md gives the reasons.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "duckdb/planner/binder.hpp"
#include "duckdb/planner/operator/logical_get.hpp"
#include "query/duck.h"
#include "query/reuse/claimed_scan.h"
#include "query/scan/scan_plan.h"

namespace lacuna::query {

// For the planning of one query. Its calls come in the order below.
class MergedAggregates {
 public:
  // With `only_fetches`, no scan will be read, so each may leave out what is claimed to be held.
  MergedAggregates(duck::Binder& binder, duck::LogicalOperator& plan, bool only_fetches);
  MergedAggregates(const MergedAggregates&) = delete;
  MergedAggregates& operator=(const MergedAggregates&) = delete;
  ~MergedAggregates();

  // As ListRowGroups, but the list may be *abridged*: it then leaves out row groups that are held
  // and need not be read, and it is sifted already.
  std::optional<std::vector<RowGroup>> List(duck::LogicalGet& scan, const ScanShape& shape);
  bool IsAbridged(const ScanPlan& plan) const;
  // An abridged list's wave goes here. In the plan, it would be taken for the whole scan.
  void TakeAbridged(const ScanPlan& plan, std::shared_ptr<const Wave> wave);

  // Call it once the scans have their waves. It computes each aggregate that has a Recipe and small
  // partials, and puts the result in its place. It does so with no store too, so that the bits are
  // the same. In Mode::kExplain it only counts what would be reused.
  void Merge(duck::unique_ptr<duck::LogicalOperator>& plan);
  // In place of that, for `only_fetches`, if all scans have their waves.
  void FinishFetch();

 private:
  struct Scan;
  using Rows = duck::unique_ptr<duck::ColumnDataCollection>;

  void FindRecipes(duck::LogicalOperator& op);
  std::optional<std::vector<RowGroup>> List(Scan& scan, ClaimedScan::Trust trust);
  bool ListWhatMustBeRead(Scan& scan, std::vector<RowGroup>& listed);
  std::optional<std::vector<RowGroup>> ListAgain(Scan& scan);
  void PlanInFull(Scan& scan);
  bool TakeUpLeftJoin(Scan& scan, duck::LogicalOperator& op);
  Rows ComputeAbridged(Scan& scan);
  Rows ComputeInFull(Scan& scan, const std::shared_ptr<const Wave>& wave);
  Rows ComputeJoined(Scan& scan, bool may_be_series);
  Rows Compute(duck::LogicalOperator& root, duck::LogicalOperator& op);
  void Visit(const duck::unique_ptr<duck::LogicalOperator>& root,
             duck::unique_ptr<duck::LogicalOperator>& plan, bool joined);

  duck::Binder& binder_;
  duck::ClientContext& context_;
  QueryState& query_;
  const bool only_fetches_;
  std::map<const ScanPlan*, std::unique_ptr<Scan>> scans_;
};

}  // namespace lacuna::query
