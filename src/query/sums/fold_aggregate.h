// A fold (series/folds.h) with a double as its result, as one of the engine's aggregates.
#pragma once

#include "query/duck.h"
#include "query/types/vector_values.h"

namespace lacuna::query {

// A fold may have AddAll(state, doubles), and Merge(state, later) in place of Join. A FoldOf gives
// the fold for a call's AggregateInputData.
template <typename Fold, typename FoldOf>
class FoldAggregate {
 public:
  static duck::AggregateFunction Make(const duck::vector<duck::LogicalType>& arguments) {
    return {arguments,
            duck::LogicalType::DOUBLE,
            duck::AggregateFunction::StateSize<State>,
            Initialize,
            Update,
            Combine,
            Finalize,
            UpdateOne};
  }

 private:
  using State = Fold::State;

  static void Initialize(const duck::AggregateFunction& /*function*/, duck::data_ptr_t state) {
    new (state) State();
  }
  [[gnu::flatten]] static void Update(duck::Vector* arguments, duck::AggregateInputData& input,
                                      duck::idx_t columns, duck::Vector& states,
                                      duck::idx_t count) {
    const Fold fold = FoldOf()(input);
    duck::UnifiedVectorFormat places;
    states.ToUnifiedFormat(count, places);
    State* const* all = duck::UnifiedVectorFormat::GetData<State*>(places);
    const duck::sel_t* const selection = places.sel->data();
    fold.ReadAll({arguments, columns}, count, [=](size_t row, const Fold::Input& seen) {
      fold.Add(*all[selection != nullptr ? selection[row] : row], seen);
    });
  }
  [[gnu::flatten]] static void UpdateOne(duck::Vector* arguments, duck::AggregateInputData& input,
                                         duck::idx_t columns, duck::data_ptr_t state,
                                         duck::idx_t count) {
    const Fold fold = FoldOf()(input);
    if constexpr (requires(State& all) { fold.AddAll(all, {}); }) {
      if (count <= STANDARD_VECTOR_SIZE) {
        std::array<double, STANDARD_VECTOR_SIZE> terms;  // NOLINT(*-member-init): filled to `end`
        double* end = terms.data();
        fold.ReadAll({arguments, columns}, count, [&](size_t, double seen) { *end++ = seen; });
        return fold.AddAll(*reinterpret_cast<State*>(state), {terms.data(), end});
      }
    }
    fold.ReadAll({arguments, columns}, count, [=](size_t /*row*/, const Fold::Input& seen) {
      fold.Add(*reinterpret_cast<State*>(state), seen);
    });
  }
  static void Combine(duck::Vector& later, duck::Vector& earlier, duck::AggregateInputData& input,
                      duck::idx_t count) {
    const Fold fold = FoldOf()(input);
    auto* targets = duck::FlatVector::GetData<State*>(earlier);
    ForEachValue<State*>({&later, 1}, count, [&](size_t row, const State* state) {
      if constexpr (requires { fold.Merge(*targets[row], *state); }) {
        fold.Merge(*targets[row], *state);
      } else {
        *targets[row] = fold.Join(*targets[row], *state);
      }
    });
  }
  static void Finalize(duck::Vector& states, duck::AggregateInputData& input, duck::Vector& out,
                       duck::idx_t count, duck::idx_t offset) {
    const Fold fold = FoldOf()(input);
    auto* results = duck::FlatVector::GetData<double>(out);
    ForEachValue<State*>({&states, 1}, count, [&](size_t row, const State* state) {
      if (!fold.Finish(*state, results[offset + row]))
        duck::FlatVector::SetNull(out, offset + row, true);
    });
  }
};

}  // namespace lacuna::query
