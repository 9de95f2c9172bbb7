#include "query/types/row_lists.h"

#include <algorithm>
#include <atomic>
#include <deque>
#include <map>
#include <optional>
#include <ranges>
#include <unordered_map>
#include <utility>
#include <vector>

#include "duckdb/function/drawn_once.hpp"
#include "duckdb/function/lambda_functions.hpp"
#include "duckdb/planner/expression/list.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/planner/logical_operator_visitor.hpp"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::ExpressionType;
using Expressions = duck::vector<ExpressionPtr>;

constexpr const char* kRowIn = "__row_in";

bool IsRow(const duck::LogicalType& type) {
  return type.id() == duck::LogicalTypeId::STRUCT && duck::StructType::IsUnnamed(type);
}

// Those of the rows inside it too.
Expressions FieldsOf(duck::ClientContext& context, const duck::Expression& value) {
  Expressions fields;
  if (!IsRow(value.return_type)) {
    fields.push_back(value.Copy());
    return fields;
  }
  const auto count = static_cast<int64_t>(duck::StructType::GetChildCount(value.return_type));
  for (int64_t place = 1; place <= count; ++place) {
    const ExpressionPtr field =
        Call(context, "struct_extract", value.Copy(), Constant(duck::Value::BIGINT(place)));
    std::ranges::move(FieldsOf(context, *field), std::back_inserter(fields));
  }
  return fields;
}

// A batch of rows, field by field.
class Fields {
 public:
  using Mask = std::vector<bool>;

  Fields(duck::Vector& rows, size_t count) : count_(count) { Add(rows); }

  size_t count() const { return count_; }
  // Clears the places of its null fields.
  void KeepKnown(size_t row, Mask& mask) const {
    mask.resize(values_.size(), true);
    for (size_t i = 0; i < mask.size(); ++i)
      mask[i] = mask[i] && !duck::FlatVector::IsNull(values_[i], row);
  }
  duck::hash_t Hash(size_t row, const Mask& mask) const {
    duck::hash_t hash = 0;
    for (size_t i = 0; i < mask.size(); ++i) {
      if (mask[i]) hash = (hash * 31) + duck::FlatVector::GetData<duck::hash_t>(hashes_[i])[row];
    }
    return hash;
  }
  bool Equal(size_t row, const Fields& others, size_t other, const Mask& mask) const {
    return std::ranges::all_of(std::views::iota(size_t{0}, mask.size()), [&](size_t i) {
      return !mask[i] || values_[i].GetValue(row) == others.values_[i].GetValue(other);
    });
  }

 private:
  void Add(duck::Vector& value) {
    duck::Vector flat(value);
    flat.Flatten(count_);
    if (IsRow(flat.GetType())) {
      for (auto& field : duck::StructVector::GetEntries(flat)) Add(*field);
      return;
    }
    duck::Vector& hashes = hashes_.emplace_back(duck::LogicalType::HASH, count_);
    duck::VectorOperations::Hash(flat, hashes, count_);
    values_.push_back(std::move(flat));
  }

  size_t count_;
  std::deque<duck::Vector> values_;
  std::deque<duck::Vector> hashes_;
};

// A constant list. A row meets each item in the fields that both know.
class Items : public duck::FunctionLocalState {
 public:
  explicit Items(const duck::Value& list)
      : list_(list),
        items_(duck::ListVector::GetEntry(list_), duck::ListVector::GetListSize(list_)) {}

  // Empty if it is unknown.
  std::optional<bool> Has(const Fields& rows, size_t row) {
    known_.clear();
    rows.KeepKnown(row, known_);
    std::optional<bool> has = false;
    for (const auto& [shared, by_hash] : IndexFor(known_)) {
      const auto equals = [&](size_t item) { return rows.Equal(row, items_, item, shared); };
      const auto found = by_hash.find(rows.Hash(row, shared));
      if (found == by_hash.end() || std::ranges::none_of(found->second, equals)) continue;
      if (std::ranges::count(shared, false) == 0) return true;
      has.reset();
    }
    return has;
  }

 private:
  using Index = std::map<Fields::Mask, std::unordered_map<duck::hash_t, std::vector<size_t>>>;

  const Index& IndexFor(const Fields::Mask& known) {
    const auto [index, is_new] = indexes_.try_emplace(known);
    for (size_t item = 0; is_new && item < items_.count(); ++item) {
      Fields::Mask shared = known;
      items_.KeepKnown(item, shared);
      index->second[shared][items_.Hash(item, shared)].push_back(item);
    }
    return index->second;
  }

  duck::Vector list_;
  Fields items_;
  Fields::Mask known_;
  std::map<Fields::Mask, Index> indexes_;
};

duck::unique_ptr<duck::FunctionLocalState> ReadItems(duck::ExpressionState& state,
                                                     const duck::BoundFunctionExpression& call,
                                                     duck::FunctionData* /*data*/) {
  const auto list = ConstantValue(state.GetContext(), *call.children[1]);
  if (!list || list->IsNull() ||
      list->type() != duck::LogicalType::LIST(call.children[0]->return_type)) {
    throw duck::BinderException("%s takes a row and a constant list of such rows", kRowIn);
  }
  return duck::make_uniq<Items>(*list);
}

void RowIn(duck::DataChunk& arguments, duck::ExpressionState& state, duck::Vector& result) {
  auto& items = duck::ExecuteFunctionState::GetFunctionState(state)->Cast<Items>();
  const bool is_constant = arguments.AllConstant();
  const Fields rows(arguments.data[0], arguments.size());
  for (size_t row = 0; row < rows.count(); ++row) {
    const std::optional<bool> has = items.Has(rows, row);
    duck::FlatVector::GetData<bool>(result)[row] = has.value_or(false);
    duck::FlatVector::SetNull(result, row, !has);
  }
  if (is_constant) result.SetVectorType(duck::VectorType::CONSTANT_VECTOR);
}

ExpressionPtr EqualsAny(duck::ClientContext& context, const Expressions& sides) {
  const auto items = sides | std::views::drop(1);
  duck::vector<duck::Value> constants;
  for (const ExpressionPtr& item : items) {
    if (auto value = ConstantValue(context, *item)) constants.push_back(*std::move(value));
  }
  if (constants.size() == items.size()) {
    return Call(context, kRowIn, sides[0]->Copy(),
                Constant(duck::Value::LIST(sides[0]->return_type, std::move(constants))));
  }
  const Expressions row = FieldsOf(context, *sides[0]);
  Expressions matches;
  for (const ExpressionPtr& item : items) {
    Expressions fields = FieldsOf(context, *item);
    for (size_t i = 0; i < fields.size(); ++i) {
      fields[i] = duck::make_uniq<duck::BoundComparisonExpression>(
          ExpressionType::COMPARE_EQUAL, row[i]->Copy(), std::move(fields[i]));
    }
    matches.push_back(AllOf(std::move(fields)));
  }
  return AnyOf(std::move(matches));
}

bool IsRowInList(const duck::Expression& expression) {
  return (expression.GetExpressionType() == ExpressionType::COMPARE_IN ||
          expression.GetExpressionType() == ExpressionType::COMPARE_NOT_IN) &&
         IsRow(expression.Cast<duck::BoundOperatorExpression>().children[0]->return_type);
}

ExpressionPtr ComparedByFields(duck::ClientContext& context, const duck::Expression& row_in_list) {
  ExpressionPtr in = EqualsAny(context, row_in_list.Cast<duck::BoundOperatorExpression>().children);
  if (row_in_list.GetExpressionType() == ExpressionType::COMPARE_IN) return in;
  auto negated = duck::make_uniq<duck::BoundOperatorExpression>(ExpressionType::OPERATOR_NOT,
                                                                duck::LogicalType::BOOLEAN);
  negated->children.push_back(std::move(in));
  return negated;
}

// Copies of the result give a row one value.
ExpressionPtr DrawnOnce(duck::ClientContext& context, ExpressionPtr value) {
  // The binder's own numbers count up from zero.
  static std::atomic<uint64_t> number = UINT64_MAX;
  Expressions arguments;
  arguments.push_back(std::move(value));
  arguments.push_back(Constant(duck::Value::UBIGINT(number--)));
  arguments.push_back(Constant(duck::Value::UBIGINT(0)));
  return Call(context, duck::DrawnOnce::NAME, std::move(arguments));
}

}  // namespace

void CompareRowsByFields(duck::ClientContext& context, duck::LogicalOperator& plan) {
  for (auto& input : plan.children) CompareRowsByFields(context, *input);
  duck::LogicalOperatorVisitor::EnumerateExpressions(
      plan, [&](ExpressionPtr* expression) { CompareRowsByFields(context, *expression); });
}

void CompareRowsByFields(duck::ClientContext& context, ExpressionPtr& expression) {
  duck::ExpressionIterator::EnumerateChildren(
      *expression, [&](ExpressionPtr& part) { CompareRowsByFields(context, part); });
  if (expression->GetExpressionClass() == duck::ExpressionClass::BOUND_FUNCTION) {
    auto* lambda = dynamic_cast<duck::ListLambdaBindData*>(
        expression->Cast<duck::BoundFunctionExpression>().bind_info.get());
    if (lambda != nullptr && lambda->lambda_expr) CompareRowsByFields(context, lambda->lambda_expr);
  }
  if (!IsRowInList(*expression)) return;
  for (ExpressionPtr& side : expression->Cast<duck::BoundOperatorExpression>().children) {
    if (side->IsVolatile()) side = DrawnOnce(context, std::move(side));
  }
  expression = ComparedByFields(context, *expression);
}

void RegisterRowLists(duck::ExtensionLoader& loader) {
  duck::ScalarFunction function(kRowIn, {duck::LogicalType::ANY, duck::LogicalType::ANY},
                                duck::LogicalType::BOOLEAN, RowIn);
  function.init_local_state = ReadItems;
  function.null_handling = duck::FunctionNullHandling::SPECIAL_HANDLING;
  loader.RegisterFunction(std::move(function));
}

}  // namespace lacuna::query
