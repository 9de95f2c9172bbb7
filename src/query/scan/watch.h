// Lets a scan learn, before it starts, from rows that another part of the plan has produced.
//
// Running that part beforehand as a query of its own could give other rows the second time, and
// could not see a CTE. So an operator is put into the plan, and shows its rows to a Watcher.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "duckdb/planner/logical_operator.hpp"
#include "query/duck.h"

namespace lacuna::query {

class Watcher {
 public:
  virtual ~Watcher() = default;

  // Called from several threads at once, and may change `values`. Returns false to be shown no
  // more.
  virtual bool Observe(duck::DataChunk& values) = 0;

  // Whether it has been shown every row.
  bool saw_all() const { return finished_ && !given_up_; }

 private:
  friend class PhysicalWatch;
  friend class PhysicalAwait;
  friend class PassThrough;

  std::atomic<bool> finished_ = false;
  std::atomic<bool> given_up_ = false;
  duck::weak_ptr<duck::Pipeline> pipeline_;  // that feeds it, if a scan may wait for that
};

using Watchers = std::vector<std::shared_ptr<const Watcher>>;

// Shows `watcher` the values of `expressions` on each row of `input`. Its parent must take in all
// of it before it gives a row, as a join does with its build side.
void Watch(duck::unique_ptr<duck::LogicalOperator>& input, duck::vector<ExpressionPtr> expressions,
           const std::shared_ptr<Watcher>& watcher);

// Keeps `scan` from starting until the watched rows have all come. Otherwise what it fetches would
// depend on timing. None of them may derive from the scan.
void Await(duck::unique_ptr<duck::LogicalOperator>& scan, Watchers watchers);

// Whether Watch or Await has put `op` there.
bool PassesRowsOn(const duck::LogicalOperator& op);

// Gives the values of some expressions on all the rows of an operator, or null if it can't.
using Foreknowledge = std::function<duck::unique_ptr<duck::ColumnDataCollection>(
    duck::LogicalOperator& input, const duck::vector<ExpressionPtr>& expressions)>;

// Shows `watcher` its rows before the plan runs, if they can be known. Returns whether it watches a
// part of `plan`.
bool ShowEarly(duck::LogicalOperator& plan, const Watcher& watcher, const Foreknowledge& values_of);

// Some columns of a chunk as one string a row. Strings sort as their rows do, with nulls last.
class SortKeys {
 public:
  SortKeys(duck::DataChunk& values, size_t first_column, size_t end_column,
           duck::OrderType order = duck::OrderType::ASCENDING);

  std::string_view operator[](size_t row) const;

 private:
  duck::Vector encoded_;
};

}  // namespace lacuna::query
