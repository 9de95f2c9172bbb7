#include "query/inspect/filter.h"

#include <memory>
#include <vector>

#include "query/inspect/clause.h"
#include "query/prune/listed_values.h"

namespace lacuna::query {
namespace {

class FileFilter {
 public:
  FileFilter(const std::string& condition, std::span<const format::Column> columns)
      : clause_{format::Clause::Kind::kCondition, condition,
                format::ColumnsOfFile(columns, {}, nullptr)},
        bound_(clause_),
        bounds_(bound_.used().size()),
        predicate_(CompileFilePredicate(bound_.context(), *bound_.expressions().front())) {
    for (const size_t place : bound_.used()) used_.push_back(columns[place]);
  }

  bool MayMatch(const format::TreeNode& node) {
    for (size_t slot = 0; slot < used_.size(); ++slot) bounds_[slot] = node.BoundsOf(used_[slot]);
    return predicate_(bounds_).may_be_true;
  }

 private:
  const format::Clause clause_;
  const BoundClause bound_;
  std::vector<format::Column> used_;
  std::vector<format::Bounds> bounds_;
  Predicate predicate_;
};

}  // namespace

Result<format::NodeFilter> CompileFileFilter(const std::string& condition,
                                             std::span<const format::Column> columns) {
  try {
    return [filter = std::make_shared<FileFilter>(condition, columns)](
               const format::TreeNode& node) { return filter->MayMatch(node); };
  } catch (const std::exception& exception) {
    return Fail(Code::kInvalid, Reason::kBadSql, "the condition {}: {}", condition,
                duck::ErrorData(exception).RawMessage());
  }
}

}  // namespace lacuna::query
