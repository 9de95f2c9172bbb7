#include "query/inspect/filter.h"

#include <map>
#include <memory>
#include <vector>

#include "duckdb/parser/parser.hpp"
#include "duckdb/planner/binder.hpp"
#include "duckdb/planner/expression/bound_columnref_expression.hpp"
#include "duckdb/planner/expression_binder/where_binder.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "query/inspect/reader.h"
#include "query/prune/predicate.h"
#include "query/types/expressions.h"
#include "query/types/file_types.h"

namespace lacuna::query {
namespace {

class FileFilter {
 public:
  FileFilter(const std::string& condition, std::span<const format::Column> columns)
      : connection_(*InputParquet::Context().db), bounds_(columns.size()) {
    connection_.BeginTransaction();
    ExpressionPtr bound = Bind(condition, columns);
    ReferToSlots(bound, columns);
    predicate_ = CompilePredicate(*connection_.context, *bound);
  }

  bool MayMatch(const format::TreeNode& node) {
    for (const auto& [slot, column] : used_) bounds_[slot] = node.BoundsOf(column);
    return predicate_(bounds_).may_be_true;
  }

 private:
  ExpressionPtr Bind(const std::string& condition, std::span<const format::Column> columns) const {
    auto parsed = duck::Parser::ParseExpressionList(condition);
    if (parsed.size() != 1 || parsed[0]->HasSubquery() || parsed[0]->HasParameter()) {
      throw duck::ParserException("give one condition, with no subquery or parameter");
    }
    duck::vector<std::string> names;
    duck::vector<duck::LogicalType> types;
    for (const format::Column& column : columns) {
      names.push_back(column.name);
      types.push_back(ParseType(column.type));
    }
    const auto binder = duck::Binder::CreateBinder(*connection_.context);
    binder->bind_context.AddGenericBinding(0, "table", names, types);
    return duck::WhereBinder(*binder, *connection_.context).Bind(parsed[0]);
  }

  void ReferToSlots(ExpressionPtr& expression, std::span<const format::Column> columns) {
    if (expression->GetExpressionClass() != duck::ExpressionClass::BOUND_COLUMN_REF) {
      duck::ExpressionIterator::EnumerateChildren(
          *expression, [&](ExpressionPtr& child) { ReferToSlots(child, columns); });
      return;
    }
    const size_t slot = expression->Cast<duck::BoundColumnRefExpression>().binding.column_index;
    used_[slot] = columns[slot];
    expression = Reference(expression->return_type, slot);
  }

  duck::Connection connection_;
  std::map<size_t, format::Column> used_;  // by slot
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
    return Fail(Code::kInvalid, "bad_sql", "--where {}: {}", condition,
                duck::ErrorData(exception).RawMessage());
  }
}

}  // namespace lacuna::query
