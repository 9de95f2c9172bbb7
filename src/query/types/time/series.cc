// range and generate_series, as lists and as tables.
#include <algorithm>
#include <limits>
#include <utility>

#include "duckdb/catalog/catalog_entry/table_function_catalog_entry.hpp"
#include "duckdb/common/vector_operations/ternary_executor.hpp"
#include "duckdb/common/vector_operations/vector_operations.hpp"
#include "duckdb/execution/expression_executor.hpp"
#include "query/types/expressions.h"
#include "query/types/file_types.h"
#include "query/types/time/digits.h"
#include "query/types/time/micro_call.h"
#include "query/types/time/parts.h"

namespace lacuna::query {
namespace {

using duck::DataChunk;
using duck::idx_t;
using duck::list_entry_t;
using duck::ListVector;
using duck::LogicalType;
using duck::Vector;
using format::Int128;

// Adds a list of `length` times to `lists`, less the last if the series does not reach it.
template <typename TimeAt>
list_entry_t AppendSeries(Vector& lists, idx_t length, int64_t stop, bool inclusive,
                          const TimeAt& time_at) {
  if (length > 0) {
    const int64_t last = time_at(length - 1);
    const bool beyond = length > 1 && (time_at(0) < last ? last > stop : last < stop);
    if (beyond || (last == stop && !inclusive)) --length;
  }
  const idx_t offset = ListVector::GetListSize(lists);
  ListVector::Reserve(lists, offset + length);
  auto* times = duck::FlatVector::GetData<int64_t>(ListVector::GetEntry(lists));
  for (idx_t i = 0; i < length; ++i) times[offset + i] = time_at(i);
  ListVector::SetListSize(lists, offset + length);
  return {offset, length};
}

template <bool kInclusive>
void ByInterval(DataChunk& in, duck::ExpressionState& state, Vector& out) {
  Vector series = MicroCall(in, state).Run();
  series.Flatten(in.size());
  const auto* micros = duck::FlatVector::GetData<int64_t>(ListVector::GetEntry(series));
  Vector steps(in.data[2]);
  steps.Flatten(in.size());
  duck::TernaryExecutor::ExecuteWithNulls<int64_t, int64_t, list_entry_t, list_entry_t>(
      in.data[0], in.data[1], series, out, in.size(),
      [&](int64_t start, int64_t stop, list_entry_t list, duck::ValidityMask&, idx_t row) {
        const bool upwards =
            duck::FlatVector::GetData<duck::interval_t>(steps)[row] > duck::interval_t{};
        const bool away = upwards ? stop < start : stop > start;
        return AppendSeries(out, away ? 0 : list.length, stop, kInclusive, [&](idx_t i) {
          return JoinDigits(micros[list.offset + i], LastDigits(start));
        });
      });
}

template <bool kInclusive>
void ByDuration(DataChunk& in, duck::ExpressionState& /*state*/, Vector& out) {
  duck::TernaryExecutor::Execute<int64_t, int64_t, int64_t, list_entry_t>(
      in.data[0], in.data[1], in.data[2], out, in.size(),
      [&](int64_t start, int64_t stop, int64_t step) {
        const bool away = step == 0 || (step > 0 ? stop < start : stop > start);
        const Int128 length = away ? 0 : ((Int128{stop} - start) / step) + 1;
        if (IsInfinite(start) || IsInfinite(stop) ||
            length > std::numeric_limits<uint32_t>::max()) {
          throw duck::InvalidInputException("a series can have at most 2^32 times");
        }
        return AppendSeries(out, static_cast<idx_t>(length), stop, kInclusive,
                            [&](idx_t i) { return NearTime(start + (Int128{step} * i)); });
      });
}

// A table is each input row's list, unnested.
struct TableBind : duck::TableFunctionData {
  duck::unique_ptr<FunctionData> Copy() const override {
    auto copy = duck::make_uniq<TableBind>();
    copy->list = list->Copy();
    return copy;
  }
  ExpressionPtr list;
};

struct TableState : duck::LocalTableFunctionState {
  duck::unique_ptr<Vector> list;  // of the input's row at `row`, while that is being written
  idx_t row = 0;
  idx_t written = 0;
};

duck::unique_ptr<duck::FunctionData> BindTable(duck::ClientContext& context,
                                               duck::TableFunctionBindInput& input,
                                               duck::vector<LogicalType>& types,
                                               duck::vector<std::string>& names) {
  const duck::TableFunction& function = input.table_function;
  duck::vector<ExpressionPtr> references;
  for (const LogicalType& type : function.arguments)
    references.push_back(Reference(type, references.size()));
  auto bind = duck::make_uniq<TableBind>();
  bind->list = Call(context, function.name, std::move(references));
  types = {function.arguments[0]};
  names = {function.name};
  return bind;
}

duck::OperatorResultType WriteTable(duck::ExecutionContext& context, duck::TableFunctionInput& data,
                                    DataChunk& in, DataChunk& out) {
  auto& state = data.local_state->Cast<TableState>();
  for (; state.row < in.size(); ++state.row, state.list.reset()) {
    if (!state.list) {
      const duck::Expression& call = *data.bind_data->Cast<TableBind>().list;
      DataChunk row;
      for (Vector& argument : in.data) row.data.emplace_back(argument, state.row, state.row + 1);
      row.SetCardinality(1);
      state.list = duck::make_uniq<Vector>(call.return_type);
      duck::ExpressionExecutor(context.client, call).ExecuteExpression(row, *state.list);
      state.written = 0;
    }
    const idx_t end =
        std::min<idx_t>(ListVector::GetListSize(*state.list), state.written + STANDARD_VECTOR_SIZE);
    if (end == state.written) continue;
    duck::VectorOperations::Copy(ListVector::GetEntry(*state.list), out.data[0], end, state.written,
                                 0);
    out.SetCardinality(end - std::exchange(state.written, end));
    return duck::OperatorResultType::HAVE_MORE_OUTPUT;
  }
  state.row = 0;
  return duck::OperatorResultType::NEED_MORE_INPUT;
}

void AddTable(duck::ExtensionLoader& loader, const duck::ScalarFunction& list) {
  duck::TableFunction table(list.name, list.arguments, nullptr, BindTable);
  table.in_out_function = WriteTable;
  table.init_local =
      [](duck::ExecutionContext&, duck::TableFunctionInitInput&,
         duck::GlobalTableFunctionState*) -> duck::unique_ptr<duck::LocalTableFunctionState> {
    return duck::make_uniq<TableState>();
  };
  loader.GetTableFunction(list.name).functions.AddFunction(std::move(table));
}

template <bool kInclusive>
void Register(duck::ExtensionLoader& loader, const std::string& name) {
  for (const LogicalType& time : NanoTimestampTypes()) {
    const LogicalType list = LogicalType::LIST(time);
    for (duck::ScalarFunction function :
         {WithMicroCall(name, {time, time, LogicalType::INTERVAL}, list, ByInterval<kInclusive>,
                        "generate_series"),
          duck::ScalarFunction(name, {time, time, DurationType()}, list, ByDuration<kInclusive>)}) {
      AddTable(loader, function);
      loader.AddFunctionOverload(MayFail(std::move(function)));
    }
  }
}

}  // namespace

void RegisterTimeSeries(duck::ExtensionLoader& loader) {
  Register<false>(loader, "range");
  Register<true>(loader, "generate_series");
}

}  // namespace lacuna::query
