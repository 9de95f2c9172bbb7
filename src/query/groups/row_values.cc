#include "query/groups/row_values.h"

#include <algorithm>
#include <array>
#include <bit>
#include <optional>
#include <span>
#include <utility>

#include "query/groups/value_node.h"
#include "query/simd/nulls.h"

namespace lacuna::query {
namespace {

using duck::PhysicalType;

template <typename Stored, typename T>
void Widen(const duck::UnifiedVectorFormat& from, size_t count, T* __restrict out) {
  const auto* values = reinterpret_cast<const Stored*>(from.data);
  const duck::sel_t* codes = from.sel->data();
  if (codes == nullptr) {
    std::copy_n(values, count, out);
  } else if constexpr (std::is_same_v<Stored, T> && sizeof(T) == sizeof(int64_t)) {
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
  const bool is_as_long = std::exchange(row_count_, rows.size()) == rows.size();
  for (const auto& node : nodes_) {
    const bool stays = is_as_long && node->expression.GetExpressionClass() ==
                                         duck::ExpressionClass::BOUND_CONSTANT;
    if (!stays) node->batch = {};
  }
}

const Numbers* RowValues::NumbersOf(Node& node) {
  if (!node.batch.has_numbers) node.batch.has_numbers = IsComputed(node) || Load(node);
  return *node.batch.has_numbers ? &node.batch.numbers : nullptr;
}

const uint8_t* RowValues::ValidOf(Node& node) {
  if (node.batch.has_valid || IsComputed(node)) return node.batch.numbers.valid;
  duck::UnifiedVectorFormat from;
  VectorOf(node).ToUnifiedFormat(rows_->size(), from);
  NoteNulls(node, from);
  return node.batch.numbers.valid;
}

const uint8_t* RowValues::TruthOf(Node& node) {
  if (node.batch.truth != nullptr || IsComputed(node)) return node.batch.truth;
  const size_t count = rows_->size();
  duck::UnifiedVectorFormat from;
  VectorOf(node).ToUnifiedFormat(count, from);
  NoteNulls(node, from);
  uint8_t* truth = node.NewTruth(count);
  Widen<uint8_t>(from, count, truth);
  // The engine leaves any byte in a null row.
  const uint8_t* valid = node.batch.numbers.valid;
  if (valid != nullptr) simd::Both({truth, count}, valid, truth);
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

}  // namespace lacuna::query
