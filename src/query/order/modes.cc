#include "query/order/modes.h"

#include <algorithm>
#include <memory>
#include <unordered_map>
#include <utility>

#include "duckdb/function/value_key.hpp"
#include "query/order/kept_text.h"
#include "query/types/expressions.h"
#include "query/types/vector_values.h"

namespace lacuna::query {
namespace {

using duck::idx_t;
using duck::LogicalType;
using duck::string_t;

struct Tally {
  int64_t rows;
  string_t first;  // the least of its rows' sort keys
};

// Equal values may differ, as 0 and -0 do. The key is that of the first row.
using Tallies =
    std::unordered_map<string_t, Tally, duck::ValueKey::AsInSql, duck::ValueKey::AsInSql>;
// The engine moves states as bytes, and a map points into itself.
using State = std::unique_ptr<Tallies>;

duck::OrderModifiers Rising() {
  return {duck::OrderType::ASCENDING, duck::OrderByNullType::NULLS_LAST};
}

void Count(Tallies& all, string_t value, Tally more, duck::ArenaAllocator& arena) {
  std::pair<string_t, Tally> old = {"", {0, ""}};
  if (const auto known = all.find(value); known != all.end()) {
    more.rows = known->second.rows += more.rows;
    if (!(more.first < known->second.first)) return;
    old = *known;
    all.erase(known);
  }
  all.emplace(KeptText(value, old.first, arena),
              Tally{more.rows, KeptText(more.first, old.second.first, arena)});
}

void Update(duck::Vector* arguments, duck::AggregateInputData& input, idx_t /*columns*/,
            duck::Vector& states, idx_t count) {
  std::array columns = {duck::Vector(states), duck::Vector(LogicalType::BLOB),
                        duck::Vector(arguments[1])};
  duck::ValueKey::CreateWithValidity(arguments[0], count, Rising(), columns[1]);
  ForEachValue<State*, string_t, string_t>(
      columns, count, [&](size_t /*row*/, State* all, string_t value, string_t place) {
        Count(**all, value, {1, place}, input.allocator);
      });
}

void Combine(duck::Vector& sources, duck::Vector& targets, duck::AggregateInputData& input,
             idx_t count) {
  std::array both = {duck::Vector(sources), duck::Vector(targets)};
  ForEachValue<State*, State*>(both, count, [&](size_t /*row*/, State* more, State* all) {
    for (const auto& [value, tally] : **more) Count(**all, value, tally, input.allocator);
  });
}

void Finalize(duck::Vector& states, duck::AggregateInputData& /*input*/, duck::Vector& out,
              idx_t count, idx_t offset) {
  ForEachValue<State*>({&states, 1}, count, [&](size_t row, const State* all) {
    if ((*all)->empty()) return duck::FlatVector::SetNull(out, offset + row, true);
    const auto best = std::ranges::min_element(**all, {}, [](const auto& one) {
      const string_t& first = one.second.first;
      return std::pair(-one.second.rows, std::string_view(first.GetData(), first.GetSize()));
    });
    duck::ValueKey::Decode(best->first, out, offset + row, Rising());
  });
}

}  // namespace

void CountModeWithoutSort(duck::ClientContext& context, duck::BoundAggregateExpression& call) {
  if (call.function.name != "mode" || !call.order_bys || call.IsDistinct()) return;
  duck::vector<ExpressionPtr> parts;
  for (duck::BoundOrderByNode& key : call.order_bys->orders) {
    parts.push_back(std::move(key.expression));
    parts.push_back(Constant(duck::Value(key.GetOrderModifier())));
  }
  parts.push_back(Constant(duck::Value("")));  // Or a short key would be a BIGINT.
  parts.push_back(parts[1]->Copy());
  call.order_bys.reset();
  call.children.push_back(Call(context, "create_sort_key", std::move(parts)));
  call.function = duck::AggregateFunction(
      "mode", {call.return_type, LogicalType::BLOB}, call.return_type,
      duck::AggregateFunction::StateSize<State>,
      [](const duck::AggregateFunction&, duck::data_ptr_t state) {
        new (state) State(std::make_unique<Tallies>());
      },
      Update, Combine, Finalize, duck::FunctionNullHandling::SPECIAL_HANDLING);
  call.function.destructor = [](duck::Vector& states, duck::AggregateInputData&, idx_t count) {
    ForEachValue<State*>({&states, 1}, count, [](size_t, State* all) { std::destroy_at(all); });
  };
}

}  // namespace lacuna::query
