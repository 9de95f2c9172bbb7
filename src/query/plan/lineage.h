// How the output of an operator derives from a scan whose rows stream into it.
#pragma once

#include <optional>
#include <vector>

#include "duckdb/planner/column_binding_map.hpp"
#include "duckdb/planner/operator/logical_get.hpp"
#include "query/scan/join_keys.h"
#include "query/scan/scan_plan.h"

namespace lacuna::query {

// Some of a join's conditions: how a scan's rows compare with `keys` of its build side.
struct JoinMatch {
  std::vector<KeyComparison> comparisons;
  std::vector<Condition> keys;
};

// Each output row comes from one of the scan's rows, and leaving a row out of the scan only takes
// away the output rows that come from it.
class Lineage {
 public:
  // `scan` must have a plan.
  explicit Lineage(duck::LogicalGet& scan);

  // The expression, which is over the operator's output, as one over the scan's slots. Null if it
  // uses anything else, or is volatile.
  ExpressionPtr Translate(const duck::Expression& expression) const;
  // The same, but columns of the joins in `sides` stay in it as they are.
  ExpressionPtr TranslateWithSides(const duck::Expression& expression) const;
  // Translate, if bounds can say something about the result.
  Condition Bounded(duck::ClientContext& context, const duck::Expression& expression) const;

  // Records an output column. A null or very large `value` leaves it unknown.
  void Define(duck::ColumnBinding column, ExpressionPtr value);
  void Alias(duck::ColumnBinding column, duck::ColumnBinding same_as);
  // Forgets the columns that are not among `keys`, and marks the rows as grouped.
  void KeepOnly(const duck::column_binding_set_t& keys);

  duck::LogicalGet& scan() const { return *scan_; }
  ScanPlan& plan() const { return *plan_; }

  // The output has exactly one row for each that passes the scan's filters and conditions.
  bool exact = true;
  // The rows have been grouped or sorted. Only a filter or a join, on the columns that are still
  // known, says which of them are needed.
  bool grouped = false;

  std::vector<duck::LogicalOperator*> unions;  // that the rows have passed

  // A join that has paired each row with those of a side that is complete before the scan starts.
  struct Side {
    duck::LogicalOperator* join = nullptr;
    std::optional<JoinMatch> mark;  // if the column only says whether there was such a match
  };
  duck::column_binding_map_t<Side> sides;  // by the columns that they add

 private:
  bool Substitute(ExpressionPtr& expression) const;

  duck::LogicalGet* scan_;
  ScanPlan* plan_;
  duck::column_binding_map_t<Condition> columns_;
};

// Whether the expression names a column of an operator, as opposed to slots of a scan.
bool HasColumns(const duck::Expression& expression);

}  // namespace lacuna::query
