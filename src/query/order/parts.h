// The rows of a plan in parts, one for each row group that it scans, which can be read in any
// order. What the row groups' bounds say of a part is known before it is read.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "duckdb/execution/physical_operator.hpp"
#include "duckdb/planner/bound_result_modifier.hpp"
#include "format/bounds.h"
#include "query/duck.h"
#include "query/prune/ranking.h"

namespace lacuna::query {

// Parts are numbered in the order of their rows. Thread-safe.
class Parts {
 public:
  // For one thread. It must not outlive its parts.
  class Reader {
   public:
    virtual ~Reader() = default;
    // It may wait for other threads, but only for calls of this that they have begun.
    virtual void Open(size_t part) = 0;
    // Some rows, which last until the next call, or null at the part's end.
    virtual duck::DataChunk* Next() = 0;
  };

  virtual ~Parts() = default;

  size_t size() const { return rows_max.size(); }
  // By part.
  virtual std::vector<format::Bounds> ColumnBounds(size_t column) const = 0;
  virtual std::unique_ptr<Reader> NewReader() = 0;

  std::vector<uint64_t> rows_max;  // by part
  // A part may be read again, and gives the same rows. Otherwise each is read once, and reading a
  // late one early takes memory.
  bool repeatable = true;
  size_t threads_max = 1;  // that are worth having, and that there is memory for
};

std::vector<format::Bounds> BoundsOf(duck::ClientContext& context, const Parts& parts,
                                     const duck::Expression& value);

Ranking RankingOf(const duck::BoundOrderByNode& key);

// Where a part's values may lie in an order, as numbers that compare as the bounds' ends do.
struct Extent {
  uint32_t first = 0;
  uint32_t last = 0;
};
std::vector<Extent> ExtentsOf(const std::vector<format::Bounds>& bounds, const Ranking& ranking);

// An operator that reads its only child as parts, and so is a source itself.
class PartsOperator : public duck::PhysicalOperator {
 public:
  PartsOperator(duck::PhysicalPlan& plan, duck::vector<duck::LogicalType> output,
                duck::PhysicalOperator& input);

  // Its own rows, if HasParts.
  virtual bool HasParts() const { return false; }
  virtual std::unique_ptr<Parts> MakeParts(duck::ClientContext& /*context*/) const { return {}; }

  bool IsSource() const override { return true; }
  bool ParallelSource() const override { return true; }
  bool SupportsPartitioning(const duck::OperatorPartitionInfo& wanted) const override {
    return !wanted.RequiresPartitionColumns();
  }
  duck::vector<duck::const_reference<PhysicalOperator>> GetSources() const override {
    return {*this};
  }
  void BuildPipelines(duck::Pipeline& current, duck::MetaPipeline& group) override;
};

// An operator that gives at most one row for each of its first child's, in order, and at once.
class PassingOperator : public duck::PhysicalOperator {
 public:
  PassingOperator(duck::PhysicalPlan& plan, duck::vector<duck::LogicalType> output,
                  duck::PhysicalOperator& input);

  // The child's column that this one is, if any.
  virtual std::optional<size_t> InputColumn(size_t column) const = 0;
  bool ParallelOperator() const override { return true; }
};

// Whether it is scans whose row groups are known, under filters, projections, UNION ALL and
// the operators above.
bool CanReadAsParts(const duck::PhysicalOperator& plan);
std::unique_ptr<Parts> PartsOf(duck::ClientContext& context, const duck::PhysicalOperator& plan);

}  // namespace lacuna::query
