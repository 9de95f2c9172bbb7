#include "query/prune/key_set.h"

#include <algorithm>
#include <bit>
#include <boost/unordered/unordered_flat_set.hpp>
#include <limits>
#include <ranges>
#include <utility>

#include "duckdb/planner/expression/bound_function_expression.hpp"
#include "query/types/bound_values.h"
#include "query/types/integer_types.h"

namespace lacuna::query {
namespace {

using duck::PhysicalType;

constexpr const char* kFunction = "lacuna_may_be_in";
constexpr uint64_t kWordBits = 64;
// Hashing admits one in this many of the other integers.
constexpr uint64_t kBitsPerKey = 32;
// A set this small stays in a core's cache, however few keys it has.
constexpr uint64_t kCachedBits = uint64_t{1} << 23;
constexpr uint64_t kHashedBitsMin = uint64_t{1} << 16;
constexpr uint64_t kGoldenRatio = 0x9E3779B97F4A7C15;

struct Keys : duck::FunctionData {
  explicit Keys(std::shared_ptr<const KeySet> keys) : set(std::move(keys)) {}
  duck::unique_ptr<FunctionData> Copy() const override { return duck::make_uniq<Keys>(set); }
  bool Equals(const FunctionData& other) const override { return set == other.Cast<Keys>().set; }
  std::shared_ptr<const KeySet> set;
};

void Test(duck::DataChunk& in, duck::ExpressionState& state, duck::Vector& out) {
  duck::SelectionVector kept(in.size());
  const std::shared_ptr<const KeySet> set = KeySetOf(state.expr);
  const size_t count = set->Select(in.data[0], in.size(), {}, in.size(), kept);
  bool* passes = duck::FlatVector::GetData<bool>(out);
  std::fill_n(passes, in.size(), false);
  // A row group is kept for one row, and hashing lets some row of each through.
  duck::Vector admitted(in.data[0], kept, count);
  duck::UnifiedVectorFormat values;
  admitted.ToUnifiedFormat(count, values);
  std::vector<int64_t> keys(count);
  KeySet::Widen(values, admitted.GetType().InternalType(), count, keys.data());
  for (size_t i = 0; i < count; ++i)
    passes[kept.get_index(i)] = set->MayHaveBetween(keys[i], keys[i]);
}

}  // namespace

bool KeySet::Takes(const duck::LogicalType& type) {
  const PhysicalType stored = type.InternalType();
  return IsOrdered(type) && duck::TypeIsInteger(stored) && stored != PhysicalType::UINT64 &&
         duck::GetTypeIdSize(stored) <= sizeof(int64_t);
}

void KeySet::Widen(const duck::UnifiedVectorFormat& values, PhysicalType type, size_t count,
                   int64_t* out) {
  WithIntegerType(type, [&]<typename T>(T) {
    const auto* data = reinterpret_cast<const T*>(values.data);
    // NOLINTNEXTLINE(bugprone-signed-char-misuse): a TINYINT is a number
    for (size_t row = 0; row < count; ++row) out[row] = data[values.sel->get_index(row)];
  });
}

KeySet::KeySet(std::span<const std::vector<int64_t>> pieces) {
  uint64_t count = 0;
  int64_t most = std::numeric_limits<int64_t>::min();
  least_ = std::numeric_limits<int64_t>::max();
  for (const int64_t key : pieces | std::views::join) {
    least_ = std::min(least_, key);
    most = std::max(most, key);
    ++count;
  }
  span_ = count == 0 ? 0 : static_cast<uint64_t>(most) - static_cast<uint64_t>(least_);
  const uint64_t hashed_bits = std::max(kHashedBitsMin, std::bit_ceil(count * kBitsPerKey));
  if (span_ >= std::max(kCachedBits, hashed_bits)) hash_shift_ = std::countl_zero(hashed_bits) + 1;
  bits_.resize(hash_shift_ == 0 ? (span_ / kWordBits) + 1 : hashed_bits / kWordBits);
  for (const int64_t key : pieces | std::views::join) {
    const uint64_t bit = BitOf(key);
    bits_[bit / kWordBits] |= uint64_t{1} << (bit % kWordBits);
  }
  if (hash_shift_ == 0) return;
  boost::unordered_flat_set<int64_t> distinct;
  for (const int64_t key : pieces | std::views::join) {
    distinct.insert(key);
    if (distinct.size() > kListedKeysMax) return;
  }
  sorted_.assign(distinct.begin(), distinct.end());
  std::ranges::sort(sorted_);
}

uint64_t KeySet::BitOf(int64_t key) const {
  const uint64_t offset = static_cast<uint64_t>(key) - static_cast<uint64_t>(least_);
  return hash_shift_ == 0 ? offset : (offset * kGoldenRatio) >> hash_shift_;
}

bool KeySet::MayHaveBetween(format::Int128 least, format::Int128 most) const {
  least = std::max<format::Int128>(least, least_);
  most = std::min(most, format::Int128{least_} + span_);
  if (least > most) return false;
  if (hash_shift_ != 0) {
    return sorted_.empty() ||
           *std::ranges::lower_bound(sorted_, static_cast<int64_t>(least)) <= most;
  }
  const auto last = static_cast<uint64_t>(most - least_);
  for (auto bit = static_cast<uint64_t>(least - least_); bit <= last;
       bit = (bit | (kWordBits - 1)) + 1) {
    const uint64_t rest = bits_[bit / kWordBits] >> (bit % kWordBits);
    if (rest != 0) return bit + std::countr_zero(rest) <= last;
  }
  return false;
}

std::optional<std::vector<int64_t>> KeySet::List() const {
  if (hash_shift_ != 0) return sorted_.empty() ? std::nullopt : std::optional(sorted_);
  std::vector<int64_t> keys;
  for (uint64_t word = 0; word < bits_.size(); ++word) {
    for (uint64_t rest = bits_[word]; rest != 0; rest &= rest - 1) {
      keys.push_back(least_ + static_cast<int64_t>((word * kWordBits) + std::countr_zero(rest)));
    }
    if (keys.size() > kListedKeysMax) return std::nullopt;
  }
  return keys;
}

size_t KeySet::Select(duck::Vector& values, size_t size, const duck::SelectionVector& rows,
                      size_t count, duck::SelectionVector& kept) const {
  duck::UnifiedVectorFormat column;
  values.ToUnifiedFormat(size, column);
  // Nulls are not looked at: one that passes is one more row for the join to drop.
  return WithIntegerType(values.GetType().InternalType(), [&]<typename T>(T) {
    const auto* data = reinterpret_cast<const T*>(column.data);
    const uint64_t* bits = bits_.data();
    const uint64_t multiplier = hash_shift_ == 0 ? 1 : kGoldenRatio;
    const auto least = static_cast<uint64_t>(least_);
    const uint64_t span = span_;
    const int shift = hash_shift_;
    duck::sel_t* out = kept.data();
    size_t found = 0;
    for (size_t i = 0; i < count; ++i) {
      const size_t row = rows.get_index(i);
      const uint64_t offset = static_cast<uint64_t>(data[column.sel->get_index(row)]) - least;
      const uint64_t inside = offset <= span ? 1 : 0;
      const uint64_t bit = ((offset & -inside) * multiplier) >> shift;
      out[found] = static_cast<duck::sel_t>(row);
      found += (bits[bit / kWordBits] >> (bit % kWordBits)) & inside;
    }
    return found;
  });
}

ExpressionPtr MayBeIn(ExpressionPtr value, std::shared_ptr<const KeySet> keys) {
  duck::ScalarFunction function(kFunction, {value->return_type}, duck::LogicalType::BOOLEAN, Test);
  duck::vector<ExpressionPtr> arguments;
  arguments.push_back(std::move(value));
  return duck::make_uniq<duck::BoundFunctionExpression>(duck::LogicalType::BOOLEAN,
                                                        std::move(function), std::move(arguments),
                                                        duck::make_uniq<Keys>(std::move(keys)));
}

std::shared_ptr<const KeySet> KeySetOf(const duck::Expression& condition) {
  if (condition.GetExpressionClass() != duck::ExpressionClass::BOUND_FUNCTION) return nullptr;
  const auto& call = condition.Cast<duck::BoundFunctionExpression>();
  return call.function.name == kFunction ? call.bind_info->Cast<Keys>().set : nullptr;
}

}  // namespace lacuna::query
