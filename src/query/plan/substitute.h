// The way in which an operator of ours takes the place of one of the engine's.
#pragma once

#include "duckdb/execution/physical_plan_generator.hpp"
#include "duckdb/planner/operator/logical_extension_operator.hpp"
#include "query/duck.h"

namespace lacuna::query {

// The columns that a projection map keeps. An empty one stands for all.
duck::vector<duck::idx_t> KeptColumns(duck::vector<duck::idx_t> map, size_t columns);

// It stands above the engine's operator, so that the engine resolves that one's columns as usual.
class Substitute : public duck::LogicalExtensionOperator {
 public:
  static void Put(duck::ClientContext& context, duck::unique_ptr<Substitute> substitute,
                  duck::unique_ptr<duck::LogicalOperator>& place);

  duck::vector<duck::ColumnBinding> GetColumnBindings() override {
    return children[0]->GetColumnBindings();
  }

 protected:
  // Has the columns of `input` that `kept` lists, or all if it is empty, and then `value`.
  static duck::PhysicalOperator& WithColumn(duck::PhysicalPlanGenerator& planner,
                                            duck::PhysicalOperator& input, ExpressionPtr value,
                                            const duck::vector<duck::idx_t>& kept = {});

  void ResolveTypes() override { types = children[0]->types; }
};

}  // namespace lacuna::query
