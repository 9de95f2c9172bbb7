#include "query/order/extremes.h"

#include <array>
#include <bit>
#include <boost/integer.hpp>
#include <cstring>
#include <format>
#include <set>
#include <string_view>
#include <utility>

#include "duckdb/function/create_sort_key.hpp"
#include "duckdb/planner/expression/bound_case_expression.hpp"
#include "duckdb/planner/expression/bound_function_expression.hpp"
#include "query/order/kept_text.h"
#include "query/order/ordinals.h"
#include "query/types/bound_values.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::BoundAggregateExpression;
using duck::idx_t;
using duck::LogicalType;

constexpr size_t kValueBytesMax = 16;
// The value, the key and the first place.
constexpr size_t kUsualArguments = 3;

// The row with the highest tier wins, then that with the highest ordinal, then the highest place.
enum Tier : uint8_t { kNoRow, kLosingNull, kValue, kWinningNull };

struct Rule : duck::FunctionData {
  std::string Name() const {
    return std::format("{}{:d}{:d}{:d}{}{}", kOwnExtremePrefix, least, last_tie, skips_null_values,
                       +null_tier, further_places);
  }
  duck::unique_ptr<FunctionData> Copy() const override { return duck::make_uniq<Rule>(*this); }
  bool Equals(const FunctionData& other) const override {
    return Name() == other.Cast<Rule>().Name();
  }

  bool least = false;
  bool last_tie = false;
  bool skips_null_values = false;
  bool is_text = false;
  Tier null_tier = kNoRow;
  size_t further_places = 0;
};

struct Best {
  int64_t ordinal;
  int64_t place;
  std::array<uint8_t, kValueBytesMax> value;
  Tier tier;
  bool is_null;
};

// A joined row has a place in each of its tables. All but the first lie behind the state.
int64_t* FurtherPlacesOf(Best& best) { return reinterpret_cast<int64_t*>(&best + 1); }

idx_t StateBytes(const duck::AggregateFunction& function) {
  const size_t further = std::max(function.arguments.size(), kUsualArguments) - kUsualArguments;
  return sizeof(Best) + (further * sizeof(int64_t));
}

bool Beats(Tier tier, int64_t ordinal, int64_t place, const int64_t* further, Best& best,
           const Rule& rule) {
  if (tier != best.tier) return tier > best.tier;
  if (ordinal != best.ordinal) return ordinal > best.ordinal;
  int64_t other = best.place;
  for (size_t i = 0; i < rule.further_places && place == other; ++i) {
    place = further[i];
    other = FurtherPlacesOf(best)[i];
  }
  return rule.last_tie ? place >= other : place < other;
}

int64_t PlaceOf(const duck::UnifiedVectorFormat& places, idx_t row) {
  const idx_t index = places.sel->get_index(row);
  return places.validity.RowIsValid(index) ? reinterpret_cast<const int64_t*>(places.data)[index]
                                           : INT64_MAX;
}

void KeepText(duck::string_t text, duck::ArenaAllocator& arena, Best& best) {
  best.value = std::bit_cast<decltype(best.value)>(
      KeptText(text, std::bit_cast<duck::string_t>(best.value), arena));
}

// Update for the usual rows: without nulls, and with values that are not text. Whether a row wins
// is hard to guess where groups are small, so only a tie takes a branch.
template <typename Bits>
void UpdatePlainly(std::span<Best* const> states, const Bits* values, const int64_t* ordinals,
                   const int64_t* places, bool last_tie) {
  for (size_t row = 0; row < states.size(); ++row) {
    Best& best = *states[row];
    const int64_t ordinal = ordinals[row];
    const int64_t place = places != nullptr ? places[row] : 0;
    int64_t wins = -int64_t{int{best.tier < kValue} | int{ordinal > best.ordinal}};
    if (best.tier > kValue) [[unlikely]]
      continue;
    if (ordinal == best.ordinal) [[unlikely]]
      wins |= -int64_t{last_tie ? place >= best.place : place < best.place};
    const auto choose = [wins]<typename T>(T& kept, T own) {
      kept = static_cast<T>(kept ^ ((kept ^ own) & static_cast<T>(wins)));
    };
    Bits value{};
    std::memcpy(&value, best.value.data(), sizeof value);
    choose(value, values[row]);
    std::memcpy(best.value.data(), &value, sizeof value);
    choose(best.ordinal, ordinal);
    choose(best.place, place);
    best.is_null &= wins == 0;
    best.tier = kValue;
  }
}

// The values of a column without nulls, as an array. It may be `room`.
template <typename T>
const T* ArrayOf(const duck::UnifiedVectorFormat& column, size_t count,
                 std::array<T, STANDARD_VECTOR_SIZE>& room) {
  const auto* const values = reinterpret_cast<const T*>(column.data);
  const duck::sel_t* const places = column.sel->data();
  if (places == nullptr) return values;
  for (size_t row = 0; row < count; ++row) room[row] = values[places[row]];
  return room.data();
}

// The arguments are the value, the key, and perhaps the row's places.
template <size_t kWidth>
void Update(duck::Vector arguments[], duck::AggregateInputData& input, idx_t argument_count,
            duck::Vector& state_vector, idx_t count) {
  const Rule rule = input.bind_data->Cast<Rule>();
  std::array<duck::UnifiedVectorFormat, 4> formats;
  auto& [values, keys, places, states] = formats;
  std::vector<duck::UnifiedVectorFormat> further_columns(rule.further_places);
  std::vector<int64_t> further(rule.further_places);
  for (idx_t i = 0; i < argument_count; ++i) {
    arguments[i].ToUnifiedFormat(
        count, i < kUsualArguments ? formats[i] : further_columns[i - kUsualArguments]);
  }
  state_vector.ToUnifiedFormat(count, states);
  std::array<int64_t, STANDARD_VECTOR_SIZE> ordinals;  // NOLINT(*-member-init): filled next
  ToOrdinals(keys, arguments[1].GetType(), count, rule.least, ordinals.data());
  if constexpr (kWidth <= sizeof(uint64_t)) {
    using Bits = boost::uint_t<kWidth * 8>::exact;
    if (further.empty() && keys.validity.AllValid() && values.validity.AllValid() &&
        places.validity.AllValid() && !states.sel->IsSet()) {
      std::array<Bits, STANDARD_VECTOR_SIZE> value_room;  // NOLINT(*-member-init): filled if used
      std::array<int64_t, STANDARD_VECTOR_SIZE> place_room;  // NOLINT(*-member-init): likewise
      return UpdatePlainly({reinterpret_cast<Best* const*>(states.data), count},
                           ArrayOf(values, count, value_room), ordinals.data(),
                           argument_count > 2 ? ArrayOf(places, count, place_room) : nullptr,
                           rule.last_tie);
    }
  }
  for (idx_t row = 0; row < count; ++row) {
    Best& best = *reinterpret_cast<Best* const*>(states.data)[states.sel->get_index(row)];
    const bool has_key = keys.validity.RowIsValid(keys.sel->get_index(row));
    const Tier tier = has_key ? kValue : rule.null_tier;
    const int64_t ordinal = has_key ? ordinals[row] : 0;
    const int64_t place = argument_count > 2 ? PlaceOf(places, row) : 0;
    for (size_t i = 0; i < further.size(); ++i) further[i] = PlaceOf(further_columns[i], row);
    if (tier == kNoRow || !Beats(tier, ordinal, place, further.data(), best, rule)) continue;
    const idx_t index = values.sel->get_index(row);
    const bool is_null = !values.validity.RowIsValid(index);
    if (is_null && rule.skips_null_values) continue;
    best.ordinal = ordinal;
    best.place = place;
    std::ranges::copy(further, FurtherPlacesOf(best));
    best.tier = tier;
    best.is_null = is_null;
    if (is_null) continue;
    if (rule.is_text) {
      KeepText(reinterpret_cast<const duck::string_t*>(values.data)[index], input.allocator, best);
    } else {
      std::memcpy(best.value.data(), values.data + (index * kWidth), kWidth);
    }
  }
}

void Combine(duck::Vector& sources, duck::Vector& targets, duck::AggregateInputData& input,
             idx_t count) {
  const auto& rule = input.bind_data->Cast<Rule>();
  for (idx_t i = 0; i < count; ++i) {
    Best& later = *duck::FlatVector::GetData<Best*>(sources)[i];
    Best& best = *duck::FlatVector::GetData<Best*>(targets)[i];
    if (!Beats(later.tier, later.ordinal, later.place, FurtherPlacesOf(later), best, rule))
      continue;
    std::copy_n(FurtherPlacesOf(later), rule.further_places, FurtherPlacesOf(best));
    const Best old = std::exchange(best, later);
    if (!rule.is_text) continue;
    best.value = old.value;
    KeepText(std::bit_cast<duck::string_t>(later.value), input.allocator, best);
  }
}

void Finalize(duck::Vector& state_vector, duck::AggregateInputData& /*input*/, duck::Vector& out,
              idx_t count, idx_t offset) {
  duck::UnifiedVectorFormat states;
  state_vector.ToUnifiedFormat(count, states);
  const size_t width = duck::GetTypeIdSize(out.GetType().InternalType());
  for (idx_t i = 0; i < count; ++i) {
    const Best& best = *reinterpret_cast<Best* const*>(states.data)[states.sel->get_index(i)];
    std::memcpy(out.GetData() + ((offset + i) * width), best.value.data(), width);
    duck::FlatVector::SetNull(out, offset + i, best.tier == kNoRow || best.is_null);
  }
}

duck::aggregate_update_t UpdateOf(const LogicalType& value) {
  switch (duck::GetTypeIdSize(value.InternalType())) {
    case 1:
      return Update<1>;
    case 2:
      return Update<2>;
    case 4:
      return Update<4>;
    case 8:
      return Update<8>;
    default:
      return Update<kValueBytesMax>;
  }
}

// Keys and their directions in turn, if the call had an ORDER BY.
const duck::vector<ExpressionPtr>* OrderOf(const BoundAggregateExpression& call) {
  if (call.children[1]->GetExpressionClass() != duck::ExpressionClass::BOUND_FUNCTION) return {};
  const auto& key = call.children[1]->Cast<duck::BoundFunctionExpression>();
  return key.function.name == "create_sort_key" ? &key.children : nullptr;
}

bool SeeksLeast(const BoundAggregateExpression& call) {
  return call.function.name.find("min") != std::string::npos;
}

// Returns false, and changes nothing, unless the types suit.
bool UseOwnFunction(duck::ClientContext& context, BoundAggregateExpression& call,
                    std::span<const duck::BoundOrderByNode> places) {
  auto rule = duck::make_uniq<Rule>();
  rule->least = SeeksLeast(call);
  rule->last_tie = call.order_bys && call.order_bys->orders[0].type == duck::OrderType::DESCENDING;
  rule->skips_null_values = !call.function.name.ends_with("_null");
  const duck::Expression* key = call.children[1].get();
  // A short sort key is a number already.
  if (const auto* order = OrderOf(call); order != nullptr && !HasOrdinals(key->return_type)) {
    const auto text = order->size() == 2 ? ConstantValue(context, *order->back()) : std::nullopt;
    if (!text) return false;
    const auto way = duck::OrderModifiers::Parse(text->ToString());
    const bool nulls_first = way.null_type == duck::OrderByNullType::NULLS_FIRST;
    rule->null_tier = nulls_first == rule->least ? kWinningNull : kLosingNull;
    rule->least ^= way.order_type == duck::OrderType::DESCENDING;
    key = order->front().get();
  }
  const LogicalType& type = call.return_type;
  rule->is_text = type.InternalType() == duck::PhysicalType::VARCHAR;
  if (call.children.size() != 2 || !HasOrdinals(key->return_type) ||
      type != call.children[0]->return_type ||
      !(rule->is_text || duck::TypeIsConstantSize(type.InternalType()))) {
    return false;
  }
  call.children[1] = key->Copy();
  for (const duck::BoundOrderByNode& place : places)
    call.children.push_back(place.expression->Copy());
  rule->further_places = std::max<size_t>(places.size(), 1) - 1;
  duck::vector<LogicalType> types;
  for (const ExpressionPtr& child : call.children) types.push_back(child->return_type);
  call.function = duck::AggregateFunction(
      rule->Name(), types, type, StateBytes,
      [](const duck::AggregateFunction& function, duck::data_ptr_t state) {
        std::memset(state, 0, StateBytes(function));
      },
      UpdateOf(type), Combine, Finalize, duck::FunctionNullHandling::SPECIAL_HANDLING);
  call.bind_info = std::move(rule);
  if (!places.empty())
    call.function.order_dependent = duck::AggregateOrderDependent::NOT_ORDER_DEPENDENT;
  call.order_bys.reset();
  return true;
}

}  // namespace

ExpressionPtr KeyWithTies(duck::ClientContext& context, const BoundAggregateExpression& call) {
  duck::vector<ExpressionPtr> parts;
  const auto add = [&](const duck::Expression& key, bool descending, bool nulls_first) {
    parts.push_back(key.Copy());
    parts.push_back(Constant(duck::Value(
        std::format("{} NULLS {}", descending ? "DESC" : "ASC", nulls_first ? "FIRST" : "LAST"))));
  };
  const auto* order = OrderOf(call);
  if (order == nullptr) {
    add(*call.children[1], false, false);
  } else {
    for (const ExpressionPtr& part : *order) parts.push_back(part->Copy());
  }
  const bool turned = !SeeksLeast(call);
  for (const duck::BoundOrderByNode& tie : call.order_bys->orders) {
    add(*tie.expression, turned != (tie.type == duck::OrderType::DESCENDING),
        turned != (tie.null_order == duck::OrderByNullType::NULLS_FIRST));
  }
  add(*Constant(duck::Value("")), false, false);  // Or a short key would be a BIGINT.
  ExpressionPtr key = Call(context, "create_sort_key", std::move(parts));
  if (order != nullptr) return key;
  return duck::make_uniq<duck::BoundCaseExpression>(IsNotNull(call.children[1]->Copy()),
                                                    std::move(key),
                                                    Constant(duck::Value(LogicalType::BLOB)));
}

bool IsExtreme(const duck::AggregateFunction& function) {
  static const std::set<std::string_view> kNames = {"arg_min", "argmin", "min_by", "arg_min_null",
                                                    "arg_max", "argmax", "max_by", "arg_max_null"};
  return kNames.contains(function.name);
}

bool IsExtreme(const BoundAggregateExpression& call) {
  return IsExtreme(call.function) && !call.IsDistinct();
}

bool HeedsDistinct(const duck::AggregateFunction& function) {
  if (!IsExtreme(function)) return true;
  if (function.arguments.size() > 2) {
    throw duck::BinderException(
        "%s of several rows can't take DISTINCT; use a subquery with SELECT DISTINCT",
        function.name);
  }
  return false;
}

bool SettleTiesByArrival(duck::ClientContext& context, BoundAggregateExpression& call) {
  return duck::TypeIsConstantSize(call.return_type.InternalType()) &&
         UseOwnFunction(context, call, {});
}

void SettleTiesByKeys(duck::ClientContext& context, ExpressionPtr& aggregate, size_t places_max) {
  auto& call = aggregate->Cast<BoundAggregateExpression>();
  if (!IsExtreme(call) || !call.order_bys) return;
  if (call.children[1]->IsVolatile()) return call.order_bys.reset();
  const auto& ties = call.order_bys->orders;
  // A null place counts as the highest.
  const auto is_place = [&](const duck::BoundOrderByNode& tie) {
    return tie.expression->return_type == LogicalType::BIGINT && tie.type == ties[0].type &&
           (tie.type == duck::OrderType::DESCENDING) ==
               (tie.null_order == duck::OrderByNullType::NULLS_FIRST);
  };
  if (ties.size() <= places_max && std::ranges::all_of(ties, is_place) &&
      UseOwnFunction(context, call, ties))
    return;
  call.children[1] = KeyWithTies(context, call);
  auto settled = Aggregate(context, call.function.name, std::move(call.children));
  settled->filter = std::move(call.filter);
  aggregate = std::move(settled);
}

}  // namespace lacuna::query
