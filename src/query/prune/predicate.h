// What a condition can come to on rows of which only the bounds are known.
#pragma once

#include <functional>

#include "query/duck.h"
#include "query/prune/expression_bounds.h"

namespace lacuna::query {

// An outcome is ruled out only when it is impossible. The default rules out nothing.
struct Outcomes {
  bool may_be_true = true;
  bool may_be_false = true;
  bool may_be_null = true;

  bool always_true() const { return !may_be_false && !may_be_null; }
};

// Not thread-safe.
using Predicate = std::function<Outcomes(SlotBounds)>;

// Never empty. It keeps no reference to `condition`.
Predicate CompilePredicate(duck::ClientContext& context, const duck::Expression& condition);

}  // namespace lacuna::query
