// Computes a small part of a plan, such as a join's other side, before the plan runs.
#pragma once

#include <optional>
#include <utility>

#include "duckdb/planner/logical_operator.hpp"
#include "query/duck.h"

namespace lacuna::query {

using KnownValues = duck::unique_ptr<duck::ColumnDataCollection>;

class SmallSide {
 public:
  // Each query reads and hashes them again, in about a millisecond.
  static constexpr uint64_t kRowsMax = 16'384;

  // Empty unless `op` only filters and projects a few rows, in a pure way. They may be a client's,
  // those of VALUES or of a merged aggregate, or those of a scan whose fill has been started.
  static std::optional<SmallSide> Of(duck::ClientContext& context, duck::LogicalOperator& op);

  // On each row. Null unless they are all pure.
  KnownValues Evaluate(const duck::vector<ExpressionPtr>& expressions) const;

 private:
  SmallSide(duck::ClientContext& context, duck::vector<duck::ColumnBinding> columns,
            KnownValues rows)
      : context_(&context), columns_(std::move(columns)), rows_(std::move(rows)) {}

  static std::optional<SmallSide> OfLeaf(duck::ClientContext& context, duck::LogicalOperator& op);
  // Over `rows_`. Null unless it is pure.
  ExpressionPtr Resolve(const duck::Expression& expression) const;
  bool Filter(const duck::Expression& condition);

  duck::ClientContext* context_;
  duck::vector<duck::ColumnBinding> columns_;
  KnownValues rows_;
};

}  // namespace lacuna::query
