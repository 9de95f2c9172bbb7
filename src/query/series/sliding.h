// The window kernels whose value for a row comes from all the rows of its frame.
#pragma once

#include <memory>

#include "query/series/window_kernel.h"

namespace lacuna::query {

// As MakeWindowKernel, for an aggregate, first_value or last_value.
std::unique_ptr<WindowKernel> MakeSlidingKernel(duck::ClientContext& context,
                                                const duck::BoundWindowExpression& call);

}  // namespace lacuna::query
