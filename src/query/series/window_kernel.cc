#include "query/series/window_kernel.h"

#include <algorithm>
#include <cstring>
#include <numeric>
#include <string>

#include "query/series/earlier_rows.h"
#include "query/series/sliding.h"
#include "query/series/widths.h"
#include "query/sums/exact_aggregates.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::BoundWindowExpression;
using duck::ExpressionType;
using Made = std::unique_ptr<WindowKernel>;

constexpr int64_t kShiftRowsMax = int64_t{1} << 40;

// row_number, rank and dense_rank.
class RankKernel final : public WindowKernel {
 public:
  explicit RankKernel(ExpressionType type) : dense_(type == ExpressionType::WINDOW_RANK_DENSE) {
    needs_peers = type != ExpressionType::WINDOW_ROW_NUMBER;
  }

  std::unique_ptr<State> NewState() const override { return std::make_unique<Partition>(); }

  void Run(State& state, const Stretch& stretch) const override {
    int64_t& before = static_cast<Partition&>(state).before;
    auto* const ranks = stretch.results.As<int64_t>();
    std::iota(ranks, ranks + stretch.rows, before + 1);
    for (size_t row = 1; needs_peers && row < stretch.rows; ++row) {
      if (dense_) ranks[row] = ranks[row - 1] + 1;
      if (stretch.is_peer[row]) ranks[row] = ranks[row - 1];
    }
    before = dense_ ? ranks[stretch.rows - 1] : before + static_cast<int64_t>(stretch.rows);
  }

 private:
  struct Partition : State {
    int64_t before = 0;  // rows, or groups of peers
  };

  const bool dense_;
};

// lag and lead.
template <typename T>
class ShiftKernel final : public WindowKernel {
 public:
  ShiftKernel(duck::ClientContext& context, const BoundWindowExpression& call, int64_t back)
      : context_(context), back_(back) {
    arguments.push_back(call.children[0]->Copy());
    if (call.default_expr) arguments.push_back(call.default_expr->Copy());
    looks_ahead = back < 0;
  }

  std::unique_ptr<State> NewState() const override { return std::make_unique<Partition>(context_); }

  void Run(State& state, const Stretch& stretch) const override {
    auto& earlier = static_cast<Partition&>(state).rows;
    const FlatValues values = stretch.arguments[0];
    const auto rows = static_cast<int64_t>(stretch.rows);
    // These rows find their values in the stretch.
    const int64_t begin = std::clamp<int64_t>(back_, 0, rows);
    const int64_t end = std::clamp<int64_t>(rows + back_, 0, rows);
    if (begin < end) Copy(values, begin - back_, end - begin, stretch.results, begin);
    const int64_t missing = std::clamp<int64_t>(back_ - earlier.end(), 0, rows);
    UseDefault(stretch, 0, missing);
    UseDefault(stretch, end, rows - end);
    for (int64_t row = missing; row < begin; ++row) {
      const std::optional<Kept>& kept = earlier[earlier.end() + row - back_];
      stretch.results.nulls[row] = !kept;
      if (kept) stretch.results.As<T>()[row] = Restore(*kept, stretch);
    }
    earlier.Pass(stretch.rows, earlier.end() + rows - back_, [&](size_t row) {
      return values.IsNull(row) ? std::nullopt : std::optional(Keep(values.As<T>()[row]));
    });
  }

  std::optional<size_t> FirstRowStillNeeded(const Stretch& stretch) const override {
    if (looks_ahead || std::cmp_less(stretch.rows, back_)) return std::nullopt;
    return stretch.rows - std::max<int64_t>(back_, 1);
  }

 private:
  static constexpr bool kIsText = std::is_same_v<T, duck::string_t>;
  using Text = std::basic_string<char, std::char_traits<char>, CountedAllocator<char>>;
  using Kept = std::conditional_t<kIsText, Text, T>;
  struct Partition : State {
    explicit Partition(duck::ClientContext& context) : rows(context) {}
    EarlierRows<std::optional<Kept>> rows;
  };

  Kept Keep(const T& value) const {
    if constexpr (kIsText) {
      return Text(value.GetData(), value.GetSize(), context_);
    } else {
      return value;
    }
  }

  static T Restore(const Kept& kept, const Stretch& stretch) {
    if constexpr (kIsText) {
      const auto size = static_cast<uint32_t>(kept.size());
      if (size <= T::INLINE_LENGTH) return T(kept.data(), size);
      return T(static_cast<char*>(std::memcpy(stretch.text->Allocate(size), kept.data(), size)),
               size);
    } else {
      return kept;
    }
  }

  static void Copy(FlatValues from, int64_t first, int64_t count, FlatValues to, int64_t place) {
    std::memcpy(to.As<T>() + place, from.As<T>() + first, count * sizeof(T));
    if (from.nulls != nullptr) std::copy_n(from.nulls + first, count, to.nulls + place);
  }

  void UseDefault(const Stretch& stretch, int64_t first, int64_t count) const {
    if (arguments.size() > 1)
      return Copy(stretch.arguments[1], first, count, stretch.results, first);
    std::fill_n(stretch.results.nulls + first, count, true);
  }

  duck::ClientContext& context_;
  const int64_t back_;
};

Made MakeShiftKernel(duck::ClientContext& context, const BoundWindowExpression& call) {
  const duck::LogicalType& type = call.return_type;
  const auto offset =
      call.offset_expr ? ConstantValue(context, *call.offset_expr) : duck::Value::BIGINT(1);
  if (call.ignore_nulls || !offset || offset->IsNull() || call.children[0]->return_type != type ||
      (call.default_expr && call.default_expr->return_type != type)) {
    return nullptr;
  }
  auto back = offset->GetValue<int64_t>();
  if (back < -kShiftRowsMax || back > kShiftRowsMax) return nullptr;
  if (call.GetExpressionType() == ExpressionType::WINDOW_LEAD) back = -back;
  const auto make = [&]<typename T>(T) -> Made {
    return std::make_unique<ShiftKernel<T>>(context, call, back);
  };
  const bool is_text = type.InternalType() == duck::PhysicalType::VARCHAR;
  return is_text ? make(duck::string_t()) : WithWidthOf(type, make);
}

}  // namespace

Made MakeWindowKernel(duck::ClientContext& context, const BoundWindowExpression& call) {
  if (call.distinct || !call.arg_orders.empty() || call.return_type.IsNested() ||
      WillRoundOnce(call))
    return nullptr;
  switch (call.GetExpressionType()) {
    case ExpressionType::WINDOW_ROW_NUMBER:
    case ExpressionType::WINDOW_RANK:
    case ExpressionType::WINDOW_RANK_DENSE:
      return std::make_unique<RankKernel>(call.GetExpressionType());
    case ExpressionType::WINDOW_LAG:
    case ExpressionType::WINDOW_LEAD:
      return MakeShiftKernel(context, call);
    case ExpressionType::WINDOW_AGGREGATE:
    case ExpressionType::WINDOW_FIRST_VALUE:
    case ExpressionType::WINDOW_LAST_VALUE:
      return MakeSlidingKernel(context, call);
    default:
      return nullptr;
  }
}

}  // namespace lacuna::query
