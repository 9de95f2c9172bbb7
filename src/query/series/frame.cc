#include "query/series/frame.h"

#include <algorithm>
#include <ranges>

#include "duckdb/planner/expression/bound_cast_expression.hpp"
#include "duckdb/planner/expression/bound_function_expression.hpp"
#include "query/types/expressions.h"
#include "query/types/file_types.h"
#include "query/types/time/digits.h"
#include "query/types/time/parts.h"

namespace lacuna::query {
namespace {

using duck::BoundWindowExpression;
using duck::ExpressionClass;
using duck::LogicalType;
using format::Int128;
using Kind = Frame::Edge::Kind;

constexpr int64_t kOffsetMax = int64_t{1} << 62;
constexpr Int128 kInfiniteKey = Int128{1} << 80;
constexpr Int128 kNullKey = Int128{1} << 90;

bool IsTimestamp(const LogicalType& type) {
  return type == LogicalType::TIMESTAMP || type == LogicalType::TIMESTAMP_TZ ||
         type == LocalNanosType() || type == ZonedNanosType();
}

bool IsCount(const LogicalType& type) {
  return type == LogicalType::BIGINT || type == LogicalType::INTEGER;
}

// In the units of `key`, if that is the same wherever it is added.
std::optional<Int128> Length(duck::ClientContext& context, const LogicalType& key,
                             const duck::Expression& expression) {
  const auto value = ConstantValue(context, expression);
  if (!value || value->IsNull()) return std::nullopt;
  if (IsCount(key) && IsCount(value->type())) return value->GetValue<int64_t>();
  if (!IsTimestamp(key)) return std::nullopt;
  if (IsNanos(key) && value->type() == DurationType()) return value->GetValueUnsafe<int64_t>();
  if (value->type() != LogicalType::INTERVAL) return std::nullopt;
  const auto span = value->GetValue<duck::interval_t>();
  const bool days_vary = (key == LogicalType::TIMESTAMP_TZ || key == ZonedNanosType()) &&
                         context.GetClientProperties().time_zone != "UTC";
  if (span.months != 0 || (span.days != 0 && days_vary)) return std::nullopt;
  const Int128 micros = (Int128{span.days} * duck::Interval::MICROS_PER_DAY) + span.micros;
  return IsNanos(key) ? micros * kNanosPerMicro : micros;
}

// The binder has made `bound` of the key and the user's offset, with the operator `sign`.
std::optional<Int128> RangeLength(duck::ClientContext& context, const duck::Expression& key,
                                  const char* sign, const duck::Expression& bound) {
  if (bound.GetExpressionClass() != ExpressionClass::BOUND_FUNCTION) return std::nullopt;
  const auto& sum = bound.Cast<duck::BoundFunctionExpression>();
  if (sum.function.name != sign || sum.children.size() != 2) return std::nullopt;
  const duck::Expression& from = *sum.children[0];
  const bool is_day = key.return_type == LogicalType::TIMESTAMP &&
                      from.return_type == LogicalType::DATE &&
                      key.GetExpressionClass() == ExpressionClass::BOUND_CAST;
  if (!from.Equals(is_day ? *key.Cast<duck::BoundCastExpression>().child : key) || key.IsVolatile())
    return std::nullopt;
  return Length(context, key.return_type, *sum.children[1]);
}

std::optional<Frame::Edge> EdgeOf(duck::ClientContext& context, const BoundWindowExpression& call,
                                  duck::WindowBoundary boundary, const ExpressionPtr& bound) {
  using enum duck::WindowBoundary;
  const bool precedes = boundary == EXPR_PRECEDING_ROWS || boundary == EXPR_PRECEDING_RANGE;
  const auto edge = [&](Kind kind, std::optional<Int128> length) -> std::optional<Frame::Edge> {
    if (!length || *length < 0 || *length > kOffsetMax) return std::nullopt;
    return Frame::Edge{kind, static_cast<int64_t>(precedes ? -*length : *length)};
  };
  switch (boundary) {
    case UNBOUNDED_PRECEDING:
    case UNBOUNDED_FOLLOWING:
      return edge(Kind::kUnbounded, 0);
    case CURRENT_ROW_ROWS:
      return edge(Kind::kRows, 0);
    case CURRENT_ROW_RANGE:
      return edge(call.orders.empty() ? Kind::kUnbounded : Kind::kPeers, 0);
    case EXPR_PRECEDING_ROWS:
    case EXPR_FOLLOWING_ROWS:
      return edge(Kind::kRows, Length(context, LogicalType::BIGINT, *bound));
    case EXPR_PRECEDING_RANGE:
    case EXPR_FOLLOWING_RANGE: {
      const duck::BoundOrderByNode& key = call.orders[0];
      const char* sign = precedes == (key.type == duck::OrderType::ASCENDING) ? "-" : "+";
      return edge(Kind::kRange, RangeLength(context, *key.expression, sign, *bound));
    }
    default:
      return std::nullopt;
  }
}

Int128 Reach(Int128 key, int64_t offset) {
  return key == static_cast<int64_t>(key) ? key + offset : key;
}

void FindPeers(Frame::Progress& progress, const Stretch& stretch, size_t first,
               std::span<RowSpan> out) {
  const int64_t start = progress.keys.end();
  RowSpan peers = progress.peers;
  for (size_t row = first; row < first + out.size(); ++row) {
    if (std::cmp_equal(peers.end - start, row)) {
      size_t next = row + 1;
      while (next < stretch.rows && stretch.is_peer[next]) ++next;
      peers = {peers.end, start + static_cast<int64_t>(next)};
    }
    out[row - first] = peers;
  }
  progress.peers = peers;
}

}  // namespace

std::optional<Frame> Frame::Of(duck::ClientContext& context, const BoundWindowExpression& call,
                               WindowKernel& kernel) {
  const auto start = EdgeOf(context, call, call.start, call.start_expr);
  const auto end = EdgeOf(context, call, call.end, call.end_expr);
  if (!start || !end || call.exclude_clause != duck::WindowExcludeMode::NO_OTHER)
    return std::nullopt;
  Frame frame;
  frame.start_ = *start;
  frame.end_ = *end;
  kernel.needs_peers |=
      start->kind == Kind::kPeers || end->kind == Kind::kPeers || end->kind == Kind::kRange;
  kernel.looks_ahead |= end->kind == Kind::kUnbounded || start->offset > 0 || end->offset > 0;
  if (start->kind != Kind::kRange && end->kind != Kind::kRange) return frame;
  const duck::BoundOrderByNode& key = call.orders[0];
  frame.descending_ = key.type == duck::OrderType::DESCENDING;
  frame.nulls_first_ = key.null_order == duck::OrderByNullType::NULLS_FIRST;
  frame.is_time_ = IsTimestamp(key.expression->return_type);
  frame.key_argument_ = kernel.arguments.size();
  ExpressionPtr& wide = kernel.arguments.emplace_back(key.expression->Copy());
  if (!frame.is_time_)
    wide = duck::BoundCastExpression::AddCastToType(context, std::move(wide), LogicalType::BIGINT);
  return frame;
}

inline Int128 Frame::KeyAt(const FlatValues& keys, size_t row) const {
  if (keys.IsNull(row)) return nulls_first_ ? -kNullKey : kNullKey;
  const int64_t key = keys.As<int64_t>()[row];
  if (IsInfinite(key) && is_time_) return (key < 0) == descending_ ? kInfiniteKey : -kInfiniteKey;
  return descending_ ? ~key : key;
}

template <int64_t RowSpan::* kSide>
void Frame::FindSide(Edge edge, Progress& progress, const Stretch& stretch, size_t first,
                     std::span<RowSpan> out) const {
  constexpr int64_t kPast = kSide == &RowSpan::end ? 1 : 0;
  const int64_t start = progress.keys.end();
  const int64_t limit = start + static_cast<int64_t>(stretch.rows);
  if (edge.kind == Kind::kUnbounded) {
    for (RowSpan& frame : out) frame.*kSide = kPast * limit;
  } else if (edge.kind == Kind::kRows) {
    int64_t row = start + static_cast<int64_t>(first) + edge.offset + kPast;
    for (RowSpan& frame : out) frame.*kSide = std::clamp<int64_t>(row++, 0, limit);
  } else if (edge.kind == Kind::kRange) {
    const FlatValues keys = stretch.arguments[key_argument_];
    const auto key_of = [&](int64_t row) {
      if (row == limit) return 2 * kNullKey;
      return row < start ? progress.keys[row] : KeyAt(keys, row - start);
    };
    int64_t row = progress.in_range.*kSide;
    Int128 key = key_of(row);
    for (size_t i = 0; i < out.size(); ++i) {
      const Int128 bound = Reach(KeyAt(keys, first + i), edge.offset) + kPast;
      while (key < bound) key = key_of(++row);
      out[i].*kSide = row;
    }
    progress.in_range.*kSide = row;
  }
}

void Frame::Find(Progress& progress, const Stretch& stretch, size_t first,
                 std::span<RowSpan> out) const {
  if (start_.kind == Kind::kPeers || end_.kind == Kind::kPeers)
    FindPeers(progress, stretch, first, out);
  FindSide<&RowSpan::begin>(start_, progress, stretch, first, out);
  FindSide<&RowSpan::end>(end_, progress, stretch, first, out);
  for (RowSpan& frame : out) frame.end = std::max(frame.begin, frame.end);
}

void Frame::Pass(Progress& progress, const Stretch& stretch) const {
  int64_t needed = kOffsetMax;
  if (start_.kind == Kind::kRange) needed = progress.in_range.begin;
  if (end_.kind == Kind::kRange) needed = std::min(needed, progress.in_range.end);
  progress.keys.Pass(stretch.rows, needed,
                     [&](size_t row) { return KeyAt(stretch.arguments[key_argument_], row); });
}

std::optional<size_t> Frame::FirstRowStillNeeded(const Stretch& stretch) const {
  const size_t last = stretch.rows - 1;
  if (only_grows() || start_.offset > 0) return std::nullopt;
  if (start_.kind != Kind::kRange) {
    const auto back = static_cast<size_t>(-start_.offset);
    return back <= last ? std::optional(last - back) : std::nullopt;
  }
  const FlatValues keys = stretch.arguments[key_argument_];
  const Int128 bound = Reach(KeyAt(keys, last), start_.offset);
  const size_t first =
      *std::ranges::partition_point(std::views::iota(size_t{0}, stretch.rows),
                                    [&](size_t row) { return KeyAt(keys, row) < bound; });
  return first > 0 ? std::optional(first) : std::nullopt;
}

}  // namespace lacuna::query
