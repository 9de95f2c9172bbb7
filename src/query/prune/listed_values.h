// Conditions that hold only where a text column has one of a few values.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "query/duck.h"
#include "query/prune/predicate.h"

namespace lacuna::query {

struct ListedValues {
  size_t slot = 0;
  std::vector<uint32_t> hashes;  // for a format::ValueSet
};

// For `column = 'a'`, `column IN (...)`, and ANDs and ORs of those. The condition can be true only
// for a listed value.
std::optional<ListedValues> FindListedValues(duck::ClientContext& context,
                                             const duck::Expression& condition);

// As CompilePredicate, for bounds that may be a file's and so have value sets.
Predicate CompileFilePredicate(duck::ClientContext& context, const duck::Expression& condition);

}  // namespace lacuna::query
