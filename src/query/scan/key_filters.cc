#include "query/scan/key_filters.h"

#include <algorithm>
#include <memory>
#include <span>
#include <utility>

#include "duckdb/planner/expression/bound_conjunction_expression.hpp"
#include "duckdb/planner/expression/bound_constant_expression.hpp"
#include "duckdb/planner/expression/bound_function_expression.hpp"
#include "duckdb/planner/expression/bound_operator_expression.hpp"
#include "duckdb/planner/expression/bound_reference_expression.hpp"
#include "query/prune/key_set.h"
#include "query/scan/key_numbers.h"

namespace lacuna::query {
namespace {

using duck::ExpressionClass;
using duck::ExpressionType;

class TextKeys {
 public:
  explicit TextKeys(std::span<const ExpressionPtr> constants)
      : keys_(duck::Allocator::DefaultAllocator()) {
    for (const ExpressionPtr& constant : constants) {
      const duck::Value& text = constant->Cast<duck::BoundConstantExpression>().value;
      if (!text.IsNull()) keys_.Add(duck::StringValue::Get(text));
    }
  }

  size_t Select(duck::Vector& values, size_t size, const duck::SelectionVector& rows, size_t count,
                duck::SelectionVector& kept) {
    duck::DataChunk column;
    column.data.emplace_back(values);
    column.SetCardinality(size);
    // The other rows may not have been decoded.
    if (count < size) column.Slice(rows, count);
    const auto numbers =
        reader_.Read(column, 0, 1, [&](std::string_view key, size_t) { return keys_.Find(key); });
    size_t found = 0;
    for (size_t i = 0; i < count; ++i) {
      kept.data()[found] = static_cast<duck::sel_t>(rows.get_index(i));
      found += numbers[i] != kNoKey ? 1 : 0;
    }
    return found;
  }

 private:
  KeyNumbers keys_;
  KeyReader reader_;
};

bool IsTextConstant(const ExpressionPtr& item) {
  return item->GetExpressionClass() == ExpressionClass::BOUND_CONSTANT &&
         item->return_type == duck::LogicalType::VARCHAR;
}

template <typename Keys>
void Add(const duck::Expression& value, std::shared_ptr<Keys> keys, std::vector<KeyFilter>& all) {
  if (value.GetExpressionClass() != ExpressionClass::BOUND_REF) return;
  all.push_back({value.Cast<duck::BoundReferenceExpression>().index,
                 std::bind_front(&Keys::Select, std::move(keys))});
}

void Collect(const duck::Expression& condition, std::vector<KeyFilter>& all) {
  if (condition.GetExpressionType() == ExpressionType::CONJUNCTION_AND) {
    for (const auto& part : condition.Cast<duck::BoundConjunctionExpression>().children)
      Collect(*part, all);
  } else if (auto keys = KeySetOf(condition)) {
    Add(*condition.Cast<duck::BoundFunctionExpression>().children[0], std::move(keys), all);
  } else if (condition.GetExpressionType() == ExpressionType::COMPARE_IN) {
    const auto& parts = condition.Cast<duck::BoundOperatorExpression>().children;
    const auto list = std::span(parts.data(), parts.size()).subspan(1);
    if (parts[0]->return_type == duck::LogicalType::VARCHAR &&
        std::ranges::all_of(list, IsTextConstant)) {
      Add(*parts[0], std::make_shared<TextKeys>(list), all);
    }
  }
}

}  // namespace

std::vector<KeyFilter> KeyFiltersOf(const ScanShape& shape) {
  std::vector<KeyFilter> all;
  for (const Condition& condition : shape.conditions) Collect(*condition, all);
  return all;
}

}  // namespace lacuna::query
