// How the output of an operator derives from a scan whose rows stream into it.
#pragma once

#include "duckdb/planner/column_binding_map.hpp"
#include "duckdb/planner/operator/logical_get.hpp"
#include "query/scan/scan_plan.h"

namespace lacuna::query {

// Each output row comes from one of the scan's rows, and leaving a row out of the scan only takes
// away the output rows that come from it.
class Lineage {
 public:
  // `scan` must have a plan.
  explicit Lineage(duck::LogicalGet& scan);

  // The expression, which is over the operator's output, as one over the scan's slots. Null if it
  // uses anything else, or is volatile.
  ExpressionPtr Translate(const duck::Expression& expression) const;
  // Records an output column. A null or very large `value` leaves it unknown.
  void Define(duck::ColumnBinding column, ExpressionPtr value);
  void Alias(duck::ColumnBinding column, duck::ColumnBinding same_as);

  duck::LogicalGet& scan() const { return *scan_; }
  ScanPlan& plan() const { return *plan_; }

  // The output has exactly one row for each that passes the scan's filters and conditions.
  bool exact = true;
  // The rows have been grouped. Only a filter on the keys still says which of them are needed.
  bool grouped = false;

 private:
  bool Substitute(ExpressionPtr& expression) const;

  duck::LogicalGet* scan_;
  ScanPlan* plan_;
  duck::column_binding_map_t<Condition> columns_;
};

}  // namespace lacuna::query
