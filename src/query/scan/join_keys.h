// Prunes the large side of a join by the keys that its small side turns out to have.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/mutex.h"
#include "query/duck.h"
#include "query/scan/scan_shape.h"
#include "query/scan/watch.h"

namespace lacuna::query {

struct KeyComparison {
  Condition scanned;  // the left side, over the scan's slots
  duck::ExpressionType comparison = duck::ExpressionType::COMPARE_EQUAL;
};

using KeyRow = std::vector<duck::Value>;

// What a scanned row must satisfy to match one of `rows`, which have a value for each comparison.
ExpressionPtr MatchesAnyOf(const std::vector<KeyComparison>& comparisons, std::vector<KeyRow> rows);

// Watches the right sides of `comparisons`.
class JoinKeys : public Watcher {
 public:
  explicit JoinKeys(std::vector<KeyComparison> comparisons);
  ~JoinKeys() override;

  bool Observe(duck::DataChunk& values) override;

  // What a scanned row must satisfy to find a match. Null if the build side has not finished, or
  // was too large.
  ExpressionPtr ToCondition() const;

 private:
  class Column;

  void NoteRows(duck::DataChunk& values) LACUNA_REQUIRES(mutex_);

  const std::vector<KeyComparison> comparisons_;
  mutable Mutex mutex_;
  std::vector<std::unique_ptr<Column>> columns_ LACUNA_GUARDED_BY(mutex_);
  // By sort key, while there are several comparisons and few rows.
  std::optional<std::map<std::string, KeyRow, std::less<>>> rows_ LACUNA_GUARDED_BY(mutex_);
  size_t rows_watched_ LACUNA_GUARDED_BY(mutex_) = 0;
};

}  // namespace lacuna::query
