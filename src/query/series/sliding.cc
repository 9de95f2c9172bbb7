#include "query/series/sliding.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <string_view>

#include "core_functions/aggregate/quantile_helpers.hpp"
#include "query/series/fold_slider.h"
#include "query/series/folds.h"
#include "query/series/frame.h"
#include "query/series/functions.h"
#include "query/series/moment_folds.h"
#include "query/series/paged_frames.h"
#include "query/series/sorted_values.h"
#include "query/series/widths.h"

namespace lacuna::query {
namespace {

using duck::BoundWindowExpression;
using duck::LogicalType;
using duck::PhysicalType;
using Made = std::unique_ptr<WindowKernel>;

constexpr size_t kFramesAtOnce = 512;

template <typename T>
struct Quantile : OfOneColumn<T> {
  using Result = double;

  // From 0, among so many values. One that is not whole lies between two of them.
  double Rank(size_t count) const {
    if (!is_discrete) return static_cast<double>(count - 1) * fraction;
    const auto reached =
        denominator == 0
            ? static_cast<size_t>(std::ceil(static_cast<double>(count) * fraction))
            : static_cast<size_t>(((format::Int128{numerator} * count) + denominator - 1) /
                                  denominator);
    return static_cast<double>(std::max<size_t>(reached, 1) - 1);
  }

  double fraction = 0;
  bool is_discrete = false;
  int64_t numerator = 0;  // if the fraction is a decimal
  int64_t denominator = 0;
};

class QuantileSlider {
 public:
  explicit QuantileSlider(duck::ClientContext& context) : values_(context) {}

  int64_t FirstNeeded(bool only_grows) const { return only_grows ? held_.end : held_.begin; }

  void Slide(const auto quantile, std::span<const RowSpan> frames, int64_t /*shift*/,
             const auto input, FlatValues out) {
    for (size_t i = 0; i < frames.size(); ++i) {
      MoveTo(frames[i], input);
      out.nulls[i] = values_.size() == 0;
      if (out.nulls[i]) continue;
      const double rank = quantile.Rank(values_.size());
      const auto below = static_cast<size_t>(rank);
      const double part = rank - static_cast<double>(below);
      const double low = values_.At(below);
      out.As<double>()[i] = part == 0 ? low : (low * (1 - part)) + (values_.At(below + 1) * part);
    }
  }

 private:
  void MoveTo(RowSpan frame, const auto& input) {
    if (frame.begin >= held_.end) {
      values_.Clear();
      held_ = {frame.begin, frame.begin};
    }
    for (; held_.begin < frame.begin; ++held_.begin) {
      input(held_.begin, [&](auto row) { values_.Erase(static_cast<double>(row)); });
    }
    for (; held_.end < frame.end; ++held_.end) {
      input(held_.end, [&](auto row) { values_.Insert(static_cast<double>(row)); });
    }
  }

  SortedValues values_;
  RowSpan held_ = {0, 0};
};

template <typename Function, typename Slider>
class SlidingKernel final : public WindowKernel {
 public:
  SlidingKernel(duck::ClientContext& context, const BoundWindowExpression& call, Function function)
      : context_(context), function_(function) {
    for (size_t i = 0; i < function.columns; ++i) arguments.push_back(call.children[i]->Copy());
    if (call.filter_expr) arguments.push_back(call.filter_expr->Copy());
    is_filtered_ = call.filter_expr != nullptr;
    // Text does not outlive its stretch.
    looks_ahead = call.return_type.InternalType() == PhysicalType::VARCHAR;
  }

  std::unique_ptr<State> NewState() const override { return std::make_unique<Partition>(context_); }

  // Unless all is inlined, the states pass through memory for each row, which is ten times slower.
  [[gnu::flatten]] void Run(State& state, const Stretch& stretch) const override {
    auto& partition = static_cast<Partition&>(state);
    FoldArguments columns;
    std::copy_n(stretch.arguments.begin(), function_.columns, columns.begin());
    const FlatValues filter = is_filtered_ ? stretch.arguments[function_.columns] : FlatValues();
    const auto read = [columns, filter, function = function_](size_t row, const auto& visit) {
      if (filter.data != nullptr && (filter.IsNull(row) || !filter.As<bool>()[row])) return;
      function.Read(columns, row, visit);
    };
    const auto input = [read, &earlier = partition.rows, start = partition.rows.end()](
                           int64_t row, const auto& visit) {
      if (row >= start) [[likely]] {
        read(row - start, visit);
      } else if (const Row& kept = earlier[row]) {
        visit(*kept);
      }
    };
    const int64_t shift = stretch.place - partition.rows.end();
    std::array<RowSpan, kFramesAtOnce> room;  // NOLINT(*-member-init): Find fills it
    for (size_t first = 0; first < stretch.rows; first += kFramesAtOnce) {
      const auto frames = std::span(room).first(std::min(kFramesAtOnce, stretch.rows - first));
      frame.Find(partition.progress, stretch, first, frames);
      partition.slider.Slide(function_, frames, shift, input,
                             {stretch.results.data + (first * sizeof(typename Function::Result)),
                              stretch.results.nulls + first});
    }
    frame.Pass(partition.progress, stretch);
    if (looks_ahead) return;
    partition.rows.Pass(stretch.rows, partition.slider.FirstNeeded(frame.only_grows()),
                        [&](size_t row) {
                          Row kept;
                          read(row, [&](auto value) { kept = value; });
                          return kept;
                        });
  }

  std::optional<size_t> FirstRowStillNeeded(const Stretch& stretch) const override {
    return frame.FirstRowStillNeeded(stretch);
  }

  Frame frame;

 private:
  using Row = std::optional<typename Function::Input>;
  struct Partition : State {
    explicit Partition(duck::ClientContext& context)
        : progress(context), rows(context), slider(context) {}
    Frame::Progress progress;
    EarlierRows<Row> rows;
    Slider slider;
  };

  duck::ClientContext& context_;
  const Function function_;
  bool is_filtered_ = false;
};

// count(*) with no FILTER.
struct RowCounter {
  explicit RowCounter(duck::ClientContext& /*context*/) {}

  static int64_t FirstNeeded(bool /*only_grows*/) { return std::numeric_limits<int64_t>::max(); }
  static void Slide(CountFold /*fold*/, std::span<const RowSpan> frames, int64_t /*shift*/,
                    const auto& /*input*/, FlatValues out) {
    std::ranges::transform(frames, out.As<int64_t>(),
                           [](RowSpan rows) { return rows.end - rows.begin; });
  }
};

class Maker {
 public:
  // With `paged`, it makes no kernel. It sets that instead, if the call is a fold that gives
  // floats.
  Maker(duck::ClientContext& context, const BoundWindowExpression& call,
        PagedSliderMaker* paged = nullptr)
      : context_(context), call_(call), paged_(paged) {}

  Made Make() const {
    static const std::map<std::string_view, VarianceFold> kVariances = {
        {"stddev", {{}, "STDDEV_SAMP", 1, true}},    {"stddev_samp", {{}, "STDDEV_SAMP", 1, true}},
        {"stddev_pop", {{}, "STDDEV_POP", 0, true}}, {"variance", {{}, "VARSAMP", 1, false}},
        {"var_samp", {{}, "VARSAMP", 1, false}},     {"var_pop", {{}, "VARPOP", 0, false}}};
    if (!call_.aggregate) {
      return End(call_.GetExpressionType() == duck::ExpressionType::WINDOW_LAST_VALUE,
                 call_.ignore_nulls);
    }
    const std::string& name = call_.aggregate->name;
    if (name == "count" || name == "count_star") return Count();
    if (const Weighting* weighting = Weighting::Of(call_.bind_info.get()))
      return std::visit([&](const auto& fold) { return Slide(fold); }, weighting->fold);
    if (name == "first" || name == "last") return End(name == "last", /*skips_nulls=*/false);
    if (name == "min") return Extreme<duck::LessThan>();
    if (name == "max") return Extreme<duck::GreaterThan>();
    if (name == "sum" || name == "sum_no_overflow") return Sum();
    if (call_.return_type != LogicalType::DOUBLE) return nullptr;
    // The port's sums have no kernel, and need only the same rounding in each run of the engine.
    if (paged_ != nullptr && IsPortsFloatTotal(call_))
      return Slide(CheckedSumFold{{}, name == "__pg_avg"});
    if (name == "avg" || name == "mean") return Mean();
    if (name == "median" || name == "quantile_cont") return OfRank(/*is_discrete=*/false);
    if (name == "quantile" || name == "quantile_disc") return OfRank(/*is_discrete=*/true);
    if (name == "corr") return Slide(CorrelationFold());
    if (name == "covar_pop") return Slide(CovarianceFold{{}, 0});
    if (name == "covar_samp") return Slide(CovarianceFold{{}, 1});
    const auto variance = kVariances.find(name);
    return variance != kVariances.end() ? Slide(variance->second) : OtherMoment(name);
  }

 private:
  const LogicalType& type() const { return call_.children[0]->return_type; }

  template <typename Function, typename Slider = FoldSlider<Function>>
  Made Slide(const Function& function) const {
    if (duck::GetTypeIdSize(call_.return_type.InternalType()) != sizeof(typename Function::Result))
      return nullptr;
    if (paged_ != nullptr) {
      if constexpr (std::is_same_v<Slider, FoldSlider<Function>> &&
                    std::is_floating_point_v<typename Function::Result>) {
        *paged_ = [&context = context_, function](const duck::WindowPartitionInput& rows) {
          return std::make_unique<PagedFoldSlider<Function>>(context, rows, function);
        };
      }
      return nullptr;
    }
    auto kernel = std::make_unique<SlidingKernel<Function, Slider>>(context_, call_, function);
    const auto frame = Frame::Of(context_, call_, *kernel);
    if (!frame) return nullptr;
    kernel->frame = *frame;
    return kernel;
  }

  // Calls `make` with a zero of the type in which the one argument is stored.
  Made OfStored(const auto& make) const {
    if (call_.children.size() != 1) return nullptr;
    switch (type().InternalType()) {
      case PhysicalType::INT16:
        return make(int16_t{});
      case PhysicalType::INT32:
        return make(int32_t{});
      case PhysicalType::INT64:
        return make(int64_t{});
      case PhysicalType::FLOAT:
        return make(float{});
      case PhysicalType::DOUBLE:
        return make(double{});
      default:
        return nullptr;
    }
  }

  Made OfNumber(const auto& make) const {
    return type().IsNumeric() && !type().HasAlias() ? OfStored(make) : nullptr;
  }

  Made OtherMoment(const std::string& name) const {
    using enum RegressionFold::Kind;
    using enum HigherMomentsFold::Kind;
    static const std::map<std::string_view, RegressionFold::Kind> kRegressions = {
        {"regr_slope", kSlope},    {"regr_intercept", kIntercept}, {"regr_r2", kFit},
        {"regr_sxx", kSquaresOfX}, {"regr_syy", kSquaresOfY},      {"regr_sxy", kProducts}};
    static const std::map<std::string_view, HigherMomentsFold::Kind> kHigher = {
        {"sem", kErrorOfMean},
        {"skewness", kSkewness},
        {"kurtosis_pop", kKurtosis},
        {"kurtosis", kKurtosisOfSample}};
    if (const auto kind = kRegressions.find(name); kind != kRegressions.end())
      return Slide(RegressionFold{{}, kind->second});
    const auto kind = kHigher.find(name);
    return kind != kHigher.end() ? Slide(HigherMomentsFold{{}, kind->second}) : nullptr;
  }

  Made Count() const {
    const CountFold fold = {call_.children.size()};
    return fold.columns == 0 && !call_.filter_expr ? Slide<CountFold, RowCounter>(fold)
                                                   : Slide(fold);
  }

  Made End(bool last, bool skips_nulls) const {
    if (type() != call_.return_type) return nullptr;
    return WithWidthOf(type(), [&]<typename T>(T) { return Slide(EndFold<T>{last, skips_nulls}); });
  }

  template <typename Better>
  Made Extreme() const {
    if (type().id() == duck::LogicalTypeId::TIME_TZ) return nullptr;  // Its bits are not in order.
    return OfStored([&]<typename T>(T) { return Slide(ExtremeFold<T, Better>()); });
  }

  Made Sum() const {
    if (type().IsNumeric() && type().InternalType() == PhysicalType::INT128) {
      // The engine also checks that a decimal's sum has at most 38 digits.
      return type() == LogicalType::HUGEINT ? Slide(WideSumFold()) : nullptr;
    }
    return OfNumber([&]<typename T>(T) { return Slide(SumFold<T>()); });
  }

  Made Mean() const {
    const bool is_decimal = type().id() == duck::LogicalTypeId::DECIMAL;
    const double unit = is_decimal ? std::pow(10.0, duck::DecimalType::GetScale(type())) : 1;
    return OfNumber([&]<typename T>(T) { return Slide(MeanFold<T>{{}, unit}); });
  }

  Made OfRank(bool is_discrete) const {
    return OfNumber([&]<typename T>(T) -> Made {
      const auto& wanted = call_.bind_info->Cast<duck::QuantileBindData>();
      const duck::QuantileValue& share = wanted.quantiles[0];
      Quantile<T> quantile = {{}, share.dbl, is_discrete};
      const bool fits = share.val.type().id() != duck::LogicalTypeId::DECIMAL ||
                        (duck::Hugeint::TryCast(share.integral, quantile.numerator) &&
                         duck::Hugeint::TryCast(share.scaling, quantile.denominator));
      return fits && !wanted.desc ? Slide<Quantile<T>, QuantileSlider>(quantile) : nullptr;
    });
  }

  duck::ClientContext& context_;
  const BoundWindowExpression& call_;
  PagedSliderMaker* const paged_;
};

}  // namespace

Made MakeSlidingKernel(duck::ClientContext& context, const BoundWindowExpression& call) {
  return Maker(context, call).Make();
}

bool IsPortsFloatTotal(const BoundWindowExpression& call) {
  return call.aggregate &&
         (call.aggregate->name == "__pg_sum" || call.aggregate->name == "__pg_avg") &&
         call.children[0]->return_type == LogicalType::DOUBLE;
}

bool SlideInEngine(duck::ClientContext& context, BoundWindowExpression& call) {
  if (call.distinct || !call.arg_orders.empty() || !call.return_type.IsFloating()) return false;
  PagedSliderMaker make;
  Maker(context, call, &make).Make();
  if (make) UsePagedSliders(context, call, make);
  return make != nullptr;
}

}  // namespace lacuna::query
