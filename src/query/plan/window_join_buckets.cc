#include "query/plan/window_join_buckets.h"

#include <array>
#include <bit>
#include <climits>
#include <functional>
#include <utility>

#include "duckdb/planner/expression/list.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/planner/operator/logical_unnest.hpp"
#include "query/order/ordinals.h"
#include "query/plan/substitute.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

using duck::ExpressionClass;
using duck::LogicalType;

// A bucket's length is 2 to the power of its bits.
constexpr int kBitsMax = 62;

// Whether the cast gives many values the same result, as one of a time to a date does.
bool Cuts(const duck::BoundCastExpression& cast) {
  const auto fineness = [](const LogicalType& type) {
    using enum duck::LogicalTypeId;
    switch (type.id()) {
      case DATE:
        return -1;
      case DECIMAL:
        return int{duck::DecimalType::GetScale(type)};
      case TIMESTAMP_MS:
        return 3;
      case TIMESTAMP:
      case TIMESTAMP_TZ:
      case TIME:
        return 6;
      default:
        return type.IsIntegral() || type.id() == TIMESTAMP_SEC ? 0 : INT_MAX;
    }
  };
  return fineness(cast.return_type) < fineness(cast.child->return_type);
}

// What is left of `time` without the constants that are added or subtracted, and the casts that
// keep distances.
const duck::Expression* AnchorOf(const duck::Expression& time) {
  if (time.GetExpressionClass() == ExpressionClass::BOUND_CAST) {
    const auto& cast = time.Cast<duck::BoundCastExpression>();
    return Cuts(cast) ? &time : AnchorOf(*cast.child);
  }
  if (time.GetExpressionClass() != ExpressionClass::BOUND_FUNCTION) return &time;
  const auto& call = time.Cast<duck::BoundFunctionExpression>();
  const bool shifts = (call.function.name == "+" || call.function.name == "-") &&
                      call.children.size() == 2 && call.children[1]->IsFoldable();
  return shifts ? AnchorOf(*call.children[0]) : &time;
}

// Where that end of a window is for some ordinary value of its anchor.
std::optional<int64_t> SampleOf(duck::ClientContext& context, const duck::Expression& end) {
  ExpressionPtr sample = end.Copy();
  const duck::Expression* anchor = AnchorOf(*sample);
  const LogicalType type = anchor->return_type;
  const std::function<void(ExpressionPtr&)> put_in = [&](ExpressionPtr& place) {
    if (place.get() != anchor) return duck::ExpressionIterator::EnumerateChildren(*place, put_in);
    place = duck::BoundCastExpression::AddCastToType(
        context, Constant(duck::Value(type.IsNumeric() ? "0" : "2000-01-01 12:00:00")), type);
  };
  put_in(sample);
  const std::optional<duck::Value> value = ConstantValue(context, *sample);
  if (!value || value->IsNull()) return std::nullopt;
  duck::Vector one(*value);
  duck::UnifiedVectorFormat format;
  one.ToUnifiedFormat(1, format);
  int64_t ordinal = 0;
  ToOrdinals(format, end.return_type, 1, /*descending=*/false, &ordinal);
  return ordinal;
}

// With room to spare, since days and months differ in length.
std::optional<int> BitsFor(duck::ClientContext& context, const duck::Expression& start,
                           const duck::Expression& end) {
  if (!AnchorOf(start)->Equals(*AnchorOf(end))) return std::nullopt;
  const auto first = SampleOf(context, start);
  const auto last = SampleOf(context, end);
  if (!first || !last || *last < *first) return std::nullopt;
  const int bits = std::bit_width(static_cast<uint64_t>(*last) - static_cast<uint64_t>(*first)) + 1;
  return bits <= kBitsMax ? std::optional(bits) : std::nullopt;
}

// The bucket of `start`. It fails, and so loses no row, if `end` lies beyond the next one.
ExpressionPtr BucketOf(const duck::Expression& start, const duck::Expression& end, int bits) {
  const auto body = [bits](duck::DataChunk& ends, duck::ExpressionState&, duck::Vector& out) {
    const auto formats = ends.ToUnifiedFormat();
    auto* starts = duck::FlatVector::GetData<int64_t>(out);
    std::array<int64_t, STANDARD_VECTOR_SIZE> lasts{};
    ToOrdinals(formats[0], ends.data[0].GetType(), ends.size(), /*descending=*/false, starts);
    ToOrdinals(formats[1], ends.data[1].GetType(), ends.size(), /*descending=*/false, lasts.data());
    for (size_t row = 0; row < ends.size(); ++row) {
      const auto is_null = [&](size_t i) {
        return !formats[i].validity.RowIsValid(formats[i].sel->get_index(row));
      };
      starts[row] >>= bits;
      if (is_null(0) || is_null(1)) {
        duck::FlatVector::SetNull(out, row, true);
      } else if ((lasts[row] >> bits) > starts[row] + 1) {
        throw duck::OutOfMemoryException("a join's windows differ too much in length to spill");
      }
    }
  };
  duck::vector<ExpressionPtr> arguments;
  arguments.push_back(start.Copy());
  arguments.push_back(end.Copy());
  duck::ScalarFunction function("lacuna_bucket", {start.return_type, end.return_type},
                                LogicalType::BIGINT, body);
  return duck::make_uniq<duck::BoundFunctionExpression>(LogicalType::BIGINT, std::move(function),
                                                        std::move(arguments), nullptr);
}

}  // namespace

void AddBucketsOfTime(duck::Binder& binder, duck::LogicalComparisonJoin& join, Band band) {
  const duck::JoinCondition& start = join.conditions[band.start];
  const duck::Expression& end = *join.conditions[band.end].left;
  const std::optional<int> bits = BitsFor(binder.context, *start.left, end);
  if (!bits) return;

  duck::unique_ptr<duck::LogicalOperator>& right = join.children[1];
  join.right_projection_map =
      KeptColumns(join.right_projection_map, right->GetColumnBindings().size());
  auto back = duck::make_uniq<duck::BoundUnnestExpression>(LogicalType::BIGINT);
  back->child = Constant(duck::Value::LIST({duck::Value::BIGINT(0), duck::Value::BIGINT(1)}));
  auto twice = duck::make_uniq<duck::LogicalUnnest>(binder.GenerateTableIndex());
  twice->expressions.push_back(std::move(back));
  twice->AddChild(std::move(right));
  right = std::move(twice);

  duck::JoinCondition same;
  same.comparison = duck::ExpressionType::COMPARE_EQUAL;
  same.left = BucketOf(*start.left, end, *bits);
  same.right = Call(binder.context, "-", BucketOf(*start.right, *start.right, *bits),
                    std::move(ColumnsOf(*right).back()));
  join.conditions.push_back(std::move(same));
  // Both go by the places of the conditions, among which the engine puts equalities first.
  join.filter_pushdown.reset();
  join.join_stats.clear();
}

}  // namespace lacuna::query
