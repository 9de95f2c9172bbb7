// median, quantile_cont and mad. DuckDB's own interpolate in doubles, which hold a present-day time
// only to 256 nanoseconds.
#include <algorithm>
#include <boost/multi_index/identity.hpp>
#include <boost/multi_index/ranked_index.hpp>
#include <boost/multi_index_container.hpp>
#include <cmath>
#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "duckdb/common/types/column/column_data_collection.hpp"
#include "query/types/expressions.h"
#include "query/types/file_types.h"
#include "query/types/time/digits.h"
#include "query/types/time/parts.h"

namespace lacuna::query {
namespace {

using duck::AggregateFunction;
using duck::idx_t;
using duck::LogicalType;
using duck::Vector;
using format::Int128;

// Gives the value that has a rank, counted from 0.
using Ranked = std::function<int64_t(size_t)>;

// To the nearest nanosecond, and a half downwards.
int64_t Quantile(const Ranked& at, size_t count, long double fraction) {
  const long double place = static_cast<long double>(count - 1) * fraction;
  const auto below = static_cast<size_t>(place);
  const int64_t low = at(below);
  if (place == below || IsInfinite(low)) return low;
  const int64_t high = at(below + 1);
  if (IsInfinite(high)) return high;
  const auto gap = static_cast<long double>(Int128{high} - low);
  return NearTime(low + static_cast<Int128>(std::ceil((gap * (place - below)) - 0.5L)));
}

// The values nearest the median are neighbours in rank, so a search finds each distance.
int64_t MedianDeviation(const Ranked& at, size_t count) {
  const Int128 median = Quantile(at, count, 0.5L);
  const auto distance = [&](size_t rank) {
    size_t first = 0;
    for (size_t last = count - 1 - rank; first < last;) {
      const size_t middle = (first + last) / 2;
      if (median - at(middle) > at(middle + rank + 1) - median) {
        first = middle + 1;
      } else {
        last = middle;
      }
    }
    if (IsInfinite(at(first)) || IsInfinite(at(first + rank))) return kInfiniteTime;
    const Int128 farthest = std::max(median - at(first), at(first + rank) - median);
    if (!FitsNanos(farthest)) throw duck::OutOfRangeException(kLongDurationMessage);
    return static_cast<int64_t>(farthest);
  };
  return Quantile(distance, count, 0.5L);
}

struct Wanted : duck::FunctionData {
  duck::unique_ptr<FunctionData> Copy() const override {
    auto copy = duck::make_uniq<Wanted>();
    copy->fractions = fractions;
    return copy;
  }
  bool Equals(const FunctionData& other) const override {
    return fractions == other.Cast<Wanted>().fractions;
  }

  void Write(const Ranked& at, size_t count, Vector& result, idx_t row) const {
    if (count == 0) {
      duck::FlatVector::SetNull(result, row, true);
    } else if (result.GetType().id() != duck::LogicalTypeId::LIST) {
      duck::FlatVector::GetData<int64_t>(result)[row] =
          fractions.empty() ? MedianDeviation(at, count) : Quantile(at, count, fractions[0]);
    } else {
      const idx_t offset = duck::ListVector::GetListSize(result);
      duck::ListVector::Reserve(result, offset + fractions.size());
      auto* next = duck::FlatVector::GetData<int64_t>(duck::ListVector::GetEntry(result)) + offset;
      for (const long double fraction : fractions) *next++ = Quantile(at, count, fraction);
      duck::ListVector::SetListSize(result, offset + fractions.size());
      duck::FlatVector::GetData<duck::list_entry_t>(result)[row] = {offset, fractions.size()};
    }
  }

  std::vector<long double> fractions;  // none for mad
};

// A negative fraction counts from the top, which is how the parser passes on a DESC.
long double FractionOf(const duck::Value& value) {
  if (value.IsNull() || !(std::abs(value.GetValue<double>()) <= 1)) {
    throw duck::BinderException("a quantile's fraction must be between 0 and 1");
  }
  // Through its shortest text, so that 0.1 is as near a tenth as a long double can be.
  const long double fraction = std::strtold(value.ToString().c_str(), nullptr);
  return std::signbit(fraction) ? 1 + fraction : fraction;
}

duck::unique_ptr<duck::FunctionData> Bind(duck::ClientContext& context, AggregateFunction& function,
                                          duck::vector<ExpressionPtr>& arguments) {
  auto wanted = duck::make_uniq<Wanted>();
  if (function.name == "median") wanted->fractions = {0.5L};
  if (arguments.size() == 1) return wanted;
  const auto given = ConstantValue(context, *arguments[1]);
  if (!given || given->IsNull())
    throw duck::BinderException("a quantile's fraction must be a constant");
  const duck::Value value = given->CastAs(context, function.arguments[1]);
  for (const duck::Value& one : value.type().IsNested() ? duck::ListValue::GetChildren(value)
                                                        : duck::vector<duck::Value>{value}) {
    wanted->fractions.push_back(FractionOf(one));
  }
  return wanted;
}

// The values in one thread's window frame, which moves a few rows at a time.
class Frame {
 public:
  void MoveTo(const duck::SubFrames& frames, const duck::WindowPartitionInput& partition) {
    partition_ = &partition;
    duck::AggregateExecutor::IntersectFrames(frames_, frames, *this);
    frames_ = frames;
  }
  size_t size() const { return values_.size(); }
  int64_t At(size_t rank) const { return *values_.nth(rank); }

  // For IntersectFrames: rows that stay as they are, that leave, and that enter.
  void Neither(idx_t /*begin*/, idx_t /*end*/) {}
  void Both(idx_t /*begin*/, idx_t /*end*/) {}
  void Left(idx_t begin, idx_t end) {
    Read(tail_, begin, end, [&](int64_t value) { values_.erase(values_.find(value)); });
  }
  void Right(idx_t begin, idx_t end) {
    Read(head_, begin, end, [&](int64_t value) { values_.insert(value); });
  }

 private:
  struct Cursor {
    duck::ColumnDataScanState scan;
    duck::DataChunk page;
  };

  void Read(Cursor& cursor, idx_t begin, idx_t end, const std::function<void(int64_t)>& use) const {
    const duck::ColumnDataCollection& rows = *partition_->inputs;
    if (cursor.page.data.empty()) {
      rows.InitializeScan(cursor.scan, {partition_->column_ids[0]});
      rows.InitializeScanChunk(cursor.scan, cursor.page);
    }
    for (idx_t row = begin; row < end; ++row) {
      if (!partition_->filter_mask.RowIsValid(row)) continue;
      rows.Seek(row, cursor.scan, cursor.page);
      const idx_t index = row - cursor.scan.current_row_index;
      Vector& values = cursor.page.data[0];
      if (!duck::FlatVector::IsNull(values, index))
        use(duck::FlatVector::GetData<int64_t>(values)[index]);
    }
  }

  const duck::WindowPartitionInput* partition_ = nullptr;
  duck::SubFrames frames_ = {{0, 0}};
  Cursor head_;
  Cursor tail_;
  boost::multi_index_container<
      int64_t, boost::multi_index::indexed_by<
                   boost::multi_index::ranked_non_unique<boost::multi_index::identity<int64_t>>>>
      values_;
};

struct Samples {
  std::vector<int64_t> values;
  std::unique_ptr<Frame> frame;
};

struct Collect {
  template <typename State>
  static void Initialize(State& state) {
    new (&state) State();
  }
  template <typename State>
  static void Destroy(State& state, duck::AggregateInputData& /*input*/) {
    state.~State();
  }
  template <typename Input, typename State, typename Op>
  static void Operation(State& state, const Input& nanos, duck::AggregateUnaryInput& /*input*/) {
    state.values.push_back(nanos);
  }
  template <typename Input, typename State, typename Op>
  static void ConstantOperation(State& state, const Input& nanos,
                                duck::AggregateUnaryInput& /*input*/, idx_t count) {
    state.values.insert(state.values.end(), count, nanos);
  }
  template <typename State, typename Op>
  static void Combine(const State& source, State& state, duck::AggregateInputData& /*input*/) {
    state.values.insert(state.values.end(), source.values.begin(), source.values.end());
  }
  static bool IgnoreNull() { return true; }
};

void Update(Vector* inputs, duck::AggregateInputData& data, idx_t /*input_count*/, Vector& states,
            idx_t count) {
  duck::AggregateExecutor::UnaryScatter<Samples, int64_t, Collect>(*inputs, states, data, count);
}

void Finalize(Vector& states, duck::AggregateInputData& data, Vector& result, idx_t count,
              idx_t offset) {
  const auto& wanted = data.bind_data->Cast<Wanted>();
  duck::UnifiedVectorFormat pointers;
  states.ToUnifiedFormat(count, pointers);
  for (idx_t i = 0; i < count; ++i) {
    auto& values =
        duck::UnifiedVectorFormat::GetData<Samples*>(pointers)[pointers.sel->get_index(i)]->values;
    const bool sorted = wanted.fractions.size() != 1;
    if (sorted) std::ranges::sort(values);
    const auto at = [&](size_t rank) {
      if (!sorted) std::ranges::nth_element(values, values.begin() + static_cast<ptrdiff_t>(rank));
      return values[rank];
    };
    wanted.Write(at, values.size(), result, offset + i);
  }
}

void Window(duck::AggregateInputData& data, const duck::WindowPartitionInput& partition,
            duck::const_data_ptr_t /*shared*/, duck::data_ptr_t state,
            const duck::SubFrames& frames, Vector& result, idx_t row) {
  auto& frame = reinterpret_cast<Samples*>(state)->frame;
  if (!frame) frame = std::make_unique<Frame>();
  frame->MoveTo(frames, partition);
  data.bind_data->Cast<Wanted>().Write([&](size_t rank) { return frame->At(rank); }, frame->size(),
                                       result, row);
}

void Add(duck::ExtensionLoader& loader, const std::string& name,
         const duck::vector<LogicalType>& arguments, const LogicalType& result) {
  AggregateFunction function(
      name, arguments, result, AggregateFunction::StateSize<Samples>,
      AggregateFunction::StateInitialize<Samples, Collect, duck::AggregateDestructorType::LEGACY>,
      Update, AggregateFunction::StateCombine<Samples, Collect>, Finalize, nullptr, Bind,
      AggregateFunction::StateDestroy<Samples, Collect>, nullptr, Window);
  function.order_dependent = duck::AggregateOrderDependent::NOT_ORDER_DEPENDENT;
  AggregatesNamed(loader.GetDatabaseInstance(), name).AddFunction(std::move(function));
}

}  // namespace

void RegisterTimeQuantiles(duck::ExtensionLoader& loader) {
  for (const LogicalType& nanos : NanoTypes()) {
    Add(loader, "median", {nanos}, nanos);
    Add(loader, "mad", {nanos}, DurationType());
    Add(loader, "quantile_cont", {nanos, LogicalType::DOUBLE}, nanos);
    Add(loader, "quantile_cont", {nanos, LogicalType::LIST(LogicalType::DOUBLE)},
        LogicalType::LIST(nanos));
  }
}

}  // namespace lacuna::query
