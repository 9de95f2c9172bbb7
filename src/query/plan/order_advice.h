// Whether a scan would read far less of files that were sorted by a column that it filters on.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "query/prune/listed_values.h"
#include "query/prune/predicate.h"
#include "query/scan/scan_shape.h"

namespace lacuna::query {

// An estimate from metadata alone. It takes a column's values to be equally common.
class OrderAdvisor {
 public:
  // `shape` must outlive it.
  OrderAdvisor(duck::ClientContext& context, const ScanShape& shape);

  // Row groups that the scan reads, with each file's together.
  void Add(std::span<const RowGroup> row_groups);
  // A sentence, if some order would spare three quarters of them.
  std::optional<std::string> Advice() const;

 private:
  struct Candidate {
    size_t slot = 0;
    Predicate predicate;
    std::optional<ListedValues> listed;
    double rows_if_sorted = 0;
  };

  void Consider(duck::ClientContext& context, const duck::Expression& condition);
  bool MayMatch(const Candidate& candidate, format::Bounds bounds);
  double RowsIfSorted(const Candidate& candidate, const ScanFile& file);

  const ScanShape& shape_;
  std::vector<Candidate> candidates_;
  std::vector<format::Bounds> bounds_;  // by slot
  double rows_ = 0;
};

}  // namespace lacuna::query
