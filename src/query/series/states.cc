#include "query/series/states.h"

#include <algorithm>
#include <memory>

#include "query/series/functions.h"
#include "query/types/vector_values.h"

namespace lacuna::query {
namespace {

using duck::AggregateFunction;
using duck::AggregateInputData;
using duck::BoundAggregateExpression;
using duck::idx_t;
using duck::Vector;
using SharedCall = std::shared_ptr<const BoundAggregateExpression>;

// Some of a function's parts are given its info, and the others its bind data.
struct Info : duck::AggregateFunctionInfo {
  explicit Info(SharedCall original) : call(std::move(original)) {}
  SharedCall call;
};

struct Data : duck::FunctionData {
  explicit Data(SharedCall original) : call(std::move(original)) {}
  duck::unique_ptr<FunctionData> Copy() const override { return duck::make_uniq<Data>(call); }
  bool Equals(const FunctionData& other) const override { return call == other.Cast<Data>().call; }
  SharedCall call;
};

const AggregateFunction& Original(const AggregateFunction& merge) {
  return merge.function_info->Cast<Info>().call->function;
}

idx_t Size(const AggregateFunction& merge) { return Original(merge).state_size(Original(merge)); }

void Initialize(const AggregateFunction& merge, duck::data_ptr_t state) {
  Original(merge).initialize(Original(merge), state);
}

void Combine(Vector& sources, Vector& targets, AggregateInputData& input, idx_t count) {
  const BoundAggregateExpression& call = *input.bind_data->Cast<Data>().call;
  AggregateInputData own(call.bind_info.get(), input.allocator);
  call.function.combine(sources, targets, own, count);
}

void Update(Vector* blobs, AggregateInputData& input, idx_t /*columns*/, Vector& states,
            idx_t count) {
  Vector sources(duck::LogicalType::POINTER, count);
  Vector targets(duck::LogicalType::POINTER, count);
  auto* from = duck::FlatVector::GetData<duck::data_ptr_t>(sources);
  auto* to = duck::FlatVector::GetData<duck::data_ptr_t>(targets);
  std::array both = {Vector(*blobs), Vector(states)};
  size_t present = 0;
  ForEachValue<duck::string_t, duck::data_ptr_t>(
      both, count, [&](size_t, const duck::string_t& blob, duck::data_ptr_t state) {
        from[present] = duck::data_ptr_cast(blob.GetDataWriteable());
        to[present++] = state;
      });
  Combine(sources, targets, input, present);
}

void Finalize(Vector& states, AggregateInputData& input, Vector& out, idx_t count, idx_t offset) {
  const BoundAggregateExpression& call = *input.bind_data->Cast<Data>().call;
  AggregateInputData own(call.bind_info.get(), input.allocator);
  call.function.finalize(states, own, out, count, offset);
}

}  // namespace

bool HasPlainStates(const BoundAggregateExpression& call) {
  return !call.IsDistinct() && !call.order_bys && !call.IsVolatile() &&
         call.function.destructor == nullptr && call.function.combine != nullptr &&
         duck::TypeIsConstantSize(call.return_type.InternalType()) &&
         Weighting::Of(call.bind_info.get()) == nullptr;
}

// Each is too long to be copied into a string_t, where it would not be aligned.
States::States(duck::ClientContext& context, const BoundAggregateExpression& call, size_t count)
    : function_(&call.function),
      stride_(duck::AlignValue<size_t, sizeof(duck::string_t)>(function_->state_size(*function_))),
      memory_(duck::BufferAllocator::Get(context).Allocate(stride_ * std::max<size_t>(count, 1))),
      first_(memory_.get()) {}

void States::Clear(size_t begin, size_t end) const {
  for (size_t i = begin; i < end; ++i) function_->initialize(*function_, (*this)[i]);
}

ExpressionPtr MergeOfStates(const BoundAggregateExpression& call, ExpressionPtr blobs) {
  const SharedCall original(&call.Copy().release()->Cast<BoundAggregateExpression>());
  AggregateFunction merge("merge_" + call.function.name, {duck::LogicalType::BLOB},
                          call.return_type, Size, Initialize, Update, Combine, Finalize,
                          duck::FunctionNullHandling::SPECIAL_HANDLING);
  merge.function_info = duck::make_shared_ptr<Info>(original);
  duck::vector<ExpressionPtr> arguments;
  arguments.push_back(std::move(blobs));
  return duck::make_uniq<BoundAggregateExpression>(std::move(merge), std::move(arguments), nullptr,
                                                   duck::make_uniq<Data>(original),
                                                   duck::AggregateType::NON_DISTINCT);
}

}  // namespace lacuna::query
