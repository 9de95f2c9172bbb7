#include "query/groups/row_values.h"

#include <algorithm>
#include <array>
#include <bit>
#include <optional>
#include <span>
#include <utility>

#include "duckdb/execution/expression_executor.hpp"
#include "duckdb/planner/expression/bound_reference_expression.hpp"
#include "query/counted.h"
#include "query/groups/steps.h"
#include "query/simd/nulls.h"

namespace lacuna::query {

using duck::PhysicalType;
using format::Int128;
using Kind = Step::Kind;

class RowValues::Node {
 public:
  Node(duck::ClientContext& context, const duck::Expression& own)
      : expression(own),
        step(StepOf(own)),
        integers_(context),
        doubles_(context),
        valid_(context),
        truth_(context) {}

  // Room for the results, which `batch` then shows.
  int64_t* NewIntegers(size_t count) { return Show(integers_, count, batch.numbers.integers); }
  double* NewDoubles(size_t count) { return Show(doubles_, count, batch.numbers.doubles); }
  uint8_t* NewValid(size_t count) { return Show(valid_, count, batch.numbers.valid); }
  uint8_t* NewTruth(size_t count) { return Show(truth_, count, batch.truth); }

  const duck::Expression& expression;
  const Step step;
  std::vector<Node*> operands;
  std::unique_ptr<duck::ExpressionExecutor> executor;
  duck::DataChunk engines_result;

  struct {
    duck::Vector* vector = nullptr;
    std::optional<bool> has_numbers;
    bool has_valid = false;  // `numbers.valid` is known
    Numbers numbers;
    std::optional<simd::Range> range;  // No integer is outside it.
    const uint8_t* truth = nullptr;
  } batch;

 private:
  template <typename T>
  static T* Show(CountedVector<T>& room, size_t count, std::span<const T>& shown) {
    if (room.size() < count) room.resize(count);
    shown = {room.data(), count};
    return room.data();
  }

  static uint8_t* Show(CountedVector<uint8_t>& room, size_t count, const uint8_t*& shown) {
    if (room.size() < count) room.resize(count);
    shown = room.data();
    return room.data();
  }

  CountedVector<int64_t> integers_;
  CountedVector<double> doubles_;
  CountedVector<uint8_t> valid_;
  CountedVector<uint8_t> truth_;
};

namespace {

struct WideRange {
  bool IsWithin(simd::Range limits) const { return least >= limits.least && most <= limits.most; }

  Int128 least;
  Int128 most;
};

WideRange RangeOfResults(simd::Operator op, simd::Range left, simd::Range right) {
  const Int128 least = left.least;
  const Int128 most = left.most;
  if (op == simd::Operator::kAdd) return {least + right.least, most + right.most};
  if (op == simd::Operator::kSubtract) return {least - right.most, most - right.least};
  const auto [low, high] =
      std::minmax({least * right.least, least * right.most, most * right.least, most * right.most});
  return {low, high};
}

template <typename Stored, typename T>
void Widen(const duck::UnifiedVectorFormat& from, size_t count, T* __restrict out) {
  const auto* values = reinterpret_cast<const Stored*>(from.data);
  const duck::sel_t* codes = from.sel->data();
  if (codes == nullptr) {
    std::copy_n(values, count, out);
  } else if constexpr (std::is_same_v<Stored, T>) {
    simd::Gather(values, {codes, count}, out);
  } else {
    for (size_t i = 0; i < count; ++i) out[i] = values[codes[i]];  // NOLINT(*-signed-char-misuse)
  }
}

bool Narrow(const duck::UnifiedVectorFormat& from, size_t count, const uint8_t* valid,
            int64_t* out) {
  const auto* values = reinterpret_cast<const duck::hugeint_t*>(from.data);
  bool fit = true;
  for (size_t i = 0; i < count; ++i) {
    const duck::hugeint_t& value = values[from.sel->get_index(i)];
    out[i] = static_cast<int64_t>(value.lower);
    fit &= value.upper == out[i] >> 63 || (valid != nullptr && valid[i] == 0);
  }
  return fit;
}

// A dictionary from a file has one null, as its last entry.
std::optional<uint32_t> OnlyNullCode(duck::Vector& values, const duck::UnifiedVectorFormat& from) {
  // The mask of a larger one would take longer to check than the rows take to look up.
  constexpr size_t kEntriesMax = 64 * STANDARD_VECTOR_SIZE;
  if (values.GetVectorType() != duck::VectorType::DICTIONARY_VECTOR || !from.sel->IsSet())
    return std::nullopt;
  const duck::optional_idx size = duck::DictionaryVector::DictionarySize(values);
  if (!size.IsValid() || size.GetIndex() == 0 || size.GetIndex() > kEntriesMax ||
      from.data != duck::DictionaryVector::Child(values).GetData()) {
    return std::nullopt;
  }
  const auto last = static_cast<uint32_t>(size.GetIndex() - 1);
  const std::span words(from.validity.GetData(), (last / 64) + 1);
  const bool is_only =
      std::countr_one(words.back()) == static_cast<int>(last % 64) &&
      std::ranges::all_of(words.first(last / 64), [](uint64_t word) { return ~word == 0; });
  return is_only ? std::optional(last) : std::nullopt;
}

// What the engine leaves in a null row would widen the range.
template <typename T>
void CoverNulls(const uint8_t* __restrict valid, size_t count, T* __restrict values) {
  const size_t first = std::find(valid, valid + count, 1) - valid;
  simd::Cover(valid, first < count ? values[first] : T{}, {values, count});
}

}  // namespace

RowValues::RowValues(duck::ClientContext& context) : context_(context) {}

RowValues::~RowValues() = default;

bool RowValues::HasNumbers(const duck::LogicalType& type) {
  using enum PhysicalType;
  constexpr std::array kTypes = {INT8,  INT16,  INT32,  INT64, INT128,
                                 UINT8, UINT16, UINT32, FLOAT, DOUBLE};
  return std::ranges::find(kTypes, type.InternalType()) != kTypes.end();
}

RowValues::Node& RowValues::Add(const duck::Expression& expression) {
  auto& key = const_cast<duck::Expression&>(expression);  // The engine's map only reads it.
  if (const auto known = by_expression_.find(key); known != by_expression_.end())
    return *known->second;
  auto node = std::make_unique<Node>(context_, expression);
  for (const duck::Expression* operand : node->step.operands)
    node->operands.push_back(&Add(*operand));
  by_expression_.emplace(key, node.get());
  return *nodes_.emplace_back(std::move(node));
}

void RowValues::Open(duck::DataChunk& rows) {
  rows_ = &rows;
  for (const auto& node : nodes_) node->batch = {};
}

duck::Vector& RowValues::VectorOf(Node& node) {
  if (node.batch.vector != nullptr) return *node.batch.vector;
  const duck::Expression& expression = node.expression;
  if (expression.GetExpressionClass() == duck::ExpressionClass::BOUND_REF)
    return rows_->data[expression.Cast<duck::BoundReferenceExpression>().index];
  if (!node.executor) {
    node.engines_result.Initialize(context_, {expression.return_type});
    node.executor = std::make_unique<duck::ExpressionExecutor>(context_, expression);
  }
  node.engines_result.Reset();
  node.executor->Execute(*rows_, node.engines_result);
  return *(node.batch.vector = node.engines_result.data.data());
}

const Numbers* RowValues::NumbersOf(Node& node) {
  if (!node.batch.has_numbers) {
    const bool is_computed = node.step.kind != Kind::kEngines && Compute(node);
    node.batch.has_valid |= is_computed;
    if (!is_computed) node.batch.range.reset();
    node.batch.has_numbers = is_computed || Load(node);
  }
  return *node.batch.has_numbers ? &node.batch.numbers : nullptr;
}

const uint8_t* RowValues::ValidOf(Node& node) {
  if (node.step.kind != Kind::kEngines) NumbersOf(node);
  if (node.batch.has_valid) return node.batch.numbers.valid;
  duck::UnifiedVectorFormat from;
  VectorOf(node).ToUnifiedFormat(rows_->size(), from);
  NoteNulls(node, from);
  return node.batch.numbers.valid;
}

const uint8_t* RowValues::TruthOf(Node& node) {
  if (node.batch.truth != nullptr) return node.batch.truth;
  const size_t count = rows_->size();
  duck::UnifiedVectorFormat from;
  VectorOf(node).ToUnifiedFormat(count, from);
  NoteNulls(node, from);
  uint8_t* truth = node.NewTruth(count);
  const uint8_t* valid = node.batch.numbers.valid;
  for (size_t row = 0; row < count; ++row)
    truth[row] = (from.data[from.sel->get_index(row)] != 0 ? 1 : 0) & (valid ? valid[row] : 1);
  return truth;
}

void RowValues::NoteNulls(Node& node, const duck::UnifiedVectorFormat& from) {
  if (std::exchange(node.batch.has_valid, true)) return;
  node.batch.numbers.valid = nullptr;
  if (from.validity.AllValid()) return;
  const size_t count = rows_->size();
  const std::span valid(node.NewValid(count), count);
  const std::optional<uint32_t> null_code = OnlyNullCode(VectorOf(node), from);
  if (null_code ? simd::MarkOtherCodes(from.sel->data(), *null_code, valid)
                : simd::ReadBits(from.validity.GetData(), from.sel->data(), valid)) {
    node.batch.numbers.valid = nullptr;
  }
}

bool RowValues::Load(Node& node) {
  const size_t count = rows_->size();
  duck::UnifiedVectorFormat from;
  VectorOf(node).ToUnifiedFormat(count, from);
  NoteNulls(node, from);
  Numbers& numbers = node.batch.numbers;
  const auto load = [&]<typename Stored, typename T>(Stored, T* out) {
    Widen<Stored>(from, count, out);
    if (numbers.valid != nullptr) CoverNulls(numbers.valid, count, out);
  };
  const bool is_ready = !from.sel->IsSet() && numbers.valid == nullptr;
  switch (node.expression.return_type.InternalType()) {
    case PhysicalType::INT8:
      return load(int8_t{}, node.NewIntegers(count)), true;
    case PhysicalType::INT16:
      return load(int16_t{}, node.NewIntegers(count)), true;
    case PhysicalType::INT32:
      return load(int32_t{}, node.NewIntegers(count)), true;
    case PhysicalType::UINT8:
      return load(uint8_t{}, node.NewIntegers(count)), true;
    case PhysicalType::UINT16:
      return load(uint16_t{}, node.NewIntegers(count)), true;
    case PhysicalType::UINT32:
      return load(uint32_t{}, node.NewIntegers(count)), true;
    case PhysicalType::FLOAT:
      return load(float{}, node.NewDoubles(count)), true;
    case PhysicalType::INT64:
      numbers.integers = {reinterpret_cast<const int64_t*>(from.data), count};
      if (!is_ready) load(int64_t{}, node.NewIntegers(count));
      return true;
    case PhysicalType::DOUBLE:
      numbers.doubles = {reinterpret_cast<const double*>(from.data), count};
      if (!is_ready) load(double{}, node.NewDoubles(count));
      return true;
    case PhysicalType::INT128: {
      int64_t* out = node.NewIntegers(count);
      if (!Narrow(from, count, numbers.valid, out)) return false;
      if (numbers.valid != nullptr) CoverNulls(numbers.valid, count, out);
      return true;
    }
    default:
      return false;
  }
}

simd::Range RowValues::RangeOf(Node& node) {
  if (!node.batch.range) node.batch.range = simd::RangeOf(node.batch.numbers.integers);
  return *node.batch.range;
}

bool RowValues::Compute(Node& node) {
  if (!std::ranges::all_of(node.operands, [&](Node* one) { return NumbersOf(*one) != nullptr; }))
    return false;
  const size_t count = rows_->size();
  const Numbers& first = node.operands.front()->batch.numbers;
  const Numbers& last = node.operands.back()->batch.numbers;
  Numbers& numbers = node.batch.numbers;
  numbers.valid = first.valid != nullptr ? first.valid : last.valid;
  if (last.valid != nullptr && last.valid != numbers.valid)
    simd::Both({first.valid, count}, last.valid, node.NewValid(count));
  if (first.doubles.empty()) return ComputeFromIntegers(node);
  numbers.doubles = first.doubles;
  return node.step.kind == Kind::kScale ||
         simd::Apply(node.step.op, first.doubles, last.doubles.data(), numbers.valid,
                     node.NewDoubles(count));
}

bool RowValues::ComputeFromIntegers(Node& node) {
  const Step& step = node.step;
  const simd::Integers values = node.operands[0]->batch.numbers.integers;
  const simd::Range range = RangeOf(*node.operands[0]);
  if (!WideRange{range.least, range.most}.IsWithin(step.operand_limits)) return false;
  const auto admit = [&](WideRange results) {
    node.batch.range = {static_cast<int64_t>(results.least), static_cast<int64_t>(results.most)};
    return results.IsWithin(step.limits);
  };
  const int64_t constant = step.constant;
  if (step.kind == Kind::kToDouble) {
    simd::ToDoubles(values, static_cast<double>(constant), node.NewDoubles(values.size()));
  } else if (step.kind == Kind::kArithmetic) {
    Node& right = *node.operands[1];
    if (!admit(RangeOfResults(step.op, range, RangeOf(right)))) return false;
    simd::Apply(step.op, values, right.batch.numbers.integers.data(),
                node.NewIntegers(values.size()));
  } else if (step.kind == Kind::kScale) {
    if (!admit(RangeOfResults(simd::Operator::kMultiply, range, {constant, constant})))
      return false;
    node.batch.numbers.integers = values;
    if (constant != 1) simd::Scale(values, constant, node.NewIntegers(values.size()));
  } else {
    const int64_t base = range.least / constant * constant;
    if (range.least < 0 || range.most - base >= simd::kSmallInteger) return false;
    if (step.kind == Kind::kQuotient) {
      node.batch.range = {range.least / constant, range.most / constant};
      simd::Quotients(values, base, constant, node.NewIntegers(values.size()));
    } else {
      node.batch.range = {0, constant - 1};
      simd::Remainders(values, base, constant, node.NewIntegers(values.size()));
    }
  }
  return true;
}

}  // namespace lacuna::query
