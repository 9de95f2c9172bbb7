// The window kernels whose value for a row comes from all the rows of its frame.
#pragma once

#include <memory>

#include "query/series/window_kernel.h"

namespace lacuna::query {

// As MakeWindowKernel, for an aggregate, first_value or last_value.
std::unique_ptr<WindowKernel> MakeSlidingKernel(duck::ClientContext& context,
                                                const duck::BoundWindowExpression& call);

// Whether it is a sum or mean of doubles on the PostgreSQL port, which has no exact form.
bool IsPortsFloatTotal(const duck::BoundWindowExpression& call);

// For a call of an aggregate that stays in the engine's window operator. If a kernel would round
// its frames, makes the engine round them in the same way, and returns true.
bool SlideInEngine(duck::ClientContext& context, duck::BoundWindowExpression& call);

}  // namespace lacuna::query
