// The aggregates ema, ema_var, ema_stddev and time_weighted_avg, and the marker `prevailing`.
#pragma once

#include <string>
#include <variant>

#include "query/duck.h"
#include "query/series/weighted.h"

namespace lacuna::query {

// Marks the start of a window join. The planner takes it out, and to run it is an error.
inline constexpr char kPrevailingFunction[] = "prevailing";
// Takes its place during optimization, with a second argument that says whether the start is open.
inline constexpr char kHiddenStartFunction[] = "__prevailing_start";
[[noreturn]] void RefusePrevailing();

void RegisterSeriesFunctions(duck::DatabaseInstance& database);
// Whether it has registered this name, in any case.
bool IsSeriesFunction(const std::string& name);

// The bind data of a call of one of the aggregates. They need their rows in order.
struct Weighting : duck::FunctionData {
  // Null if the call is of another function.
  static const Weighting* Of(const duck::FunctionData* data);

  duck::unique_ptr<duck::FunctionData> Copy() const override;
  bool Equals(const duck::FunctionData& other) const override;
  const OfObservations& inputs() const;
  // Whether its second argument is a time.
  bool by_time() const { return inputs().columns > 1; }

  std::variant<EmaFold, TimeWeightedFold> fold;
};

}  // namespace lacuna::query
