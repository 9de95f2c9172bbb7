#include "query/scan/row_tests.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "duckdb/planner/expression/bound_conjunction_expression.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/planner/filter/optional_filter.hpp"
#include "query/prune/listed_values.h"
#include "query/prune/predicate.h"
#include "query/scan/part_bounds.h"
#include "query/types/bloom_keys.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

// The engine passes over the rows once for each node, even for each item of a list.
constexpr size_t kEvaluatedNodesMax = 128;
constexpr size_t kEvaluatedKeysMax = 8;

size_t NodesIn(const duck::Expression& expression) {
  size_t nodes = 1;
  duck::ExpressionIterator::EnumerateChildren(
      expression, [&](const duck::Expression& child) { nodes += NodesIn(child); });
  return nodes;
}

bool GoesByKeys(const RowTest& test) {
  return !test.filter && test.keys && test.keys->size() > kEvaluatedKeysMax;
}

RowTest Describe(duck::ClientContext& context, Condition condition) {
  std::set<size_t> slots;
  ForEachReference(*condition, [&](size_t slot) { slots.insert(slot); });
  RowTest test{std::move(condition), {slots.begin(), slots.end()}};
  if (slots.size() != 1) return test;
  if (const auto equal = FindEqualValues(context, *test.condition, ShareBloomKeys)) {
    std::vector<uint64_t> keys;
    for (const duck::Value& value : equal->values) {
      duck::Vector one(value);
      AppendBloomKeys(one, 1, keys);
    }
    test.keys.emplace(keys.begin(), keys.end());
  }
  return test;
}

void AddParts(duck::ClientContext& context, const Condition& condition,
              std::vector<RowTest>& tests) {
  if (condition->GetExpressionType() == duck::ExpressionType::CONJUNCTION_AND) {
    for (const auto& part : condition->Cast<duck::BoundConjunctionExpression>().children) {
      AddParts(context, Condition(condition, part.get()), tests);
    }
    return;
  }
  RowTest test = Describe(context, condition);
  if (GoesByKeys(test) || NodesIn(*condition) <= kEvaluatedNodesMax)
    tests.push_back(std::move(test));
}

ScanShape WithoutConditions(ScanShape shape) {
  shape.conditions.clear();
  return shape;
}

}  // namespace

std::vector<RowTest> TestsOf(duck::ClientContext& context, const ScanShape& shape) {
  std::vector<RowTest> tests;
  for (size_t i = 0; i < shape.filters.size(); ++i) {
    const auto& [slot, filter] = shape.filters[i];
    if (!shape.filters[i].enforced()) continue;
    ExpressionPtr condition = filter->ToExpression(*Reference(shape.slots[slot].type, slot));
    tests.emplace_back(Describe(context, Condition(condition.release()))).filter = i;
  }
  for (const Condition& condition : shape.conditions) AddParts(context, condition, tests);
  std::erase_if(tests, [&](const RowTest& test) {
    const auto is_virtual = [&](size_t slot) { return shape.slots[slot].column == nullptr; };
    return test.slots.empty() || test.condition->IsVolatile() ||
           std::ranges::any_of(test.slots, is_virtual);
  });
  return tests;
}

ScanShape ShapeForTests(ScanShape shape, const RowTests& tests) {
  shape.DropOutputs();
  shape.conditions.clear();
  for (size_t i = 0; i < shape.filters.size(); ++i) {
    // Proofs go by a filter's place, so one that is left out keeps that.
    if (std::ranges::count(tests, std::optional(i), &RowTest::filter) == 0)
      shape.filters[i].filter = std::make_shared<duck::OptionalFilter>();
  }
  for (const RowTest* test : tests) {
    if (test->filter) continue;
    shape.conditions.push_back(test->condition);
    for (const size_t slot : test->slots) shape.slots[slot].output = true;
  }
  return shape;
}

std::vector<bool> PassAtAnEnd(duck::ClientContext& context, const ScanShape& shape,
                              std::span<const RowTest> tests,
                              std::span<const RowGroup> row_groups) {
  std::vector<Predicate> predicates;
  std::map<size_t, std::vector<format::Bounds>> all;
  for (const RowTest& test : tests) {
    predicates.push_back(CompilePredicate(context, *test.condition));
    for (const size_t slot : test.slots) {
      if (!all.contains(slot)) all[slot] = BoundsOfSlot(shape.slots[slot], row_groups);
    }
  }
  std::vector<format::Bounds> bounds(shape.slots.size());
  const auto holds = [&](const Predicate& predicate) { return predicate(bounds).always_true(); };
  std::vector<bool> pass(row_groups.size());
  for (size_t place = 0; place < row_groups.size(); ++place) {
    for (auto& [slot, of_slot] : all) bounds[slot] = std::move(of_slot[place]);
    const size_t open = std::ranges::find_if_not(predicates, holds) - predicates.begin();
    pass[place] = open == tests.size();
    if (pass[place]) continue;
    format::Bounds& in_doubt = bounds[tests[open].slots.front()];
    for (const auto& end : {in_doubt.min, in_doubt.max}) {
      in_doubt = {end, end, false, false, true};
      if (end && std::ranges::all_of(predicates, holds)) pass[place] = true;
    }
  }
  return pass;
}

RowTester::RowTester(duck::ClientContext& context, ScanShape shape, const RowTests& tests)
    : shape_(WithoutConditions(std::move(shape))), reader_(context, shape_) {
  for (const RowTest* test : tests) {
    if (GoesByKeys(*test)) {
      by_keys_.push_back(test);
    } else if (!test->filter) {
      executors_.push_back(std::make_unique<duck::ExpressionExecutor>(context, *test->condition));
    }
  }
}

bool RowTester::MayHaveMatch(const RowGroup& row_group, std::shared_ptr<SharedFill> fill) {
  reader_.Open(row_group, std::move(fill));
  while (duck::DataChunk* rows = reader_.Next()) {
    if (AnyPasses(*rows)) return true;
  }
  return false;
}

bool RowTester::AnyPasses(duck::DataChunk& rows) {
  for (const RowTest* test : by_keys_) {
    duck::Vector& values = rows.data[test->slots.front()];
    keys_.clear();
    AppendBloomKeys(values, rows.size(), keys_);
    duck::UnifiedVectorFormat data;
    values.ToUnifiedFormat(rows.size(), data);
    duck::SelectionVector passed(rows.size());
    size_t count = 0;
    for (size_t row = 0, key = 0; row < rows.size(); ++row) {
      if (data.validity.RowIsValid(data.sel->get_index(row)) && test->keys->contains(keys_[key++]))
        passed.set_index(count++, row);
    }
    if (count == 0) return false;
    rows.Slice(passed, count);
  }
  for (const auto& executor : executors_) {
    duck::SelectionVector passed(rows.size());
    const size_t count = executor->SelectExpression(rows, passed);
    if (count == 0) return false;
    if (count < rows.size()) rows.Slice(passed, count);
  }
  return true;
}

}  // namespace lacuna::query
