// A publisher's condition or sort keys, bound and evaluated over the rows of a file. All of it
// throws what the engine throws.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "duckdb/execution/expression_executor.hpp"
#include "format/rows/evaluator.h"
#include "query/duck.h"
#include "query/inspect/reader.h"

namespace lacuna::query {

// The clause must outlive it.
class BoundClause {
 public:
  explicit BoundClause(const format::Clause& clause);

  duck::ClientContext& context() const { return *connection_.context; }
  const format::Clause& clause() const { return clause_; }
  // One condition, or the keys. Their references are to places in used().
  const duck::vector<ExpressionPtr>& expressions() const { return expressions_; }
  // For each key, as in " DESC NULLS LAST".
  const std::vector<std::string>& directions() const { return directions_; }
  // Places in the clause's columns.
  const std::vector<size_t>& used() const { return used_; }

 private:
  void ReferToUsed(ExpressionPtr& expression);

  const format::Clause& clause_;
  duck::Connection connection_;
  duck::vector<ExpressionPtr> expressions_;
  std::vector<std::string> directions_;
  std::vector<size_t> used_;
};

// Gives its first columns the types that a seal has.
InputParquet OpenSealed(const format::ByteSource& file,
                        std::span<const format::FileColumn> columns);

// The clause's values in one row group, in batches. Not thread-safe.
class ClauseScan {
 public:
  ClauseScan(const BoundClause& bound, const InputParquet& file, size_t row_group);

  // Returns the number of rows in values(), which is 0 at the end.
  size_t Next();
  // The values of the batch's rows that are `skipped` are not computed, and may be anything.
  size_t Next(const std::function<bool(size_t)>& skipped);
  duck::DataChunk& values() { return values_; }

 private:
  bool ReadBatch();

  const BoundClause& bound_;
  duck::ExpressionExecutor executor_;
  std::vector<std::unique_ptr<InputScan>> scans_;  // for each used column that the file has
  duck::DataChunk columns_;
  duck::DataChunk part_;  // of those, if their texts are long
  duck::DataChunk values_;
  size_t rows_given_ = 0;  // of the columns
  size_t rows_left_ = 0;
  const size_t batch_rows_;
};

}  // namespace lacuna::query
