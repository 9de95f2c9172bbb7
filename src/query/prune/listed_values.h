// Conditions that hold only where a column has one of a few values.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "query/duck.h"
#include "query/prune/predicate.h"

namespace lacuna::query {

struct EqualValues {
  size_t slot = 0;
  duck::vector<duck::Value> values;  // none is null
};

// Whether values of the two types may stand for each other. A cast between them changes no value.
using TypesAgree = bool (*)(const duck::LogicalType&, const duck::LogicalType&);

// For `column = 'a'`, `column IN (...)`, a join's keys, and ANDs and ORs of those. The condition
// can be true only for a listed value.
std::optional<EqualValues> FindEqualValues(duck::ClientContext& context,
                                           const duck::Expression& condition, TypesAgree agree);

struct ListedValues {
  size_t slot = 0;
  std::vector<uint32_t> hashes;  // for a format::ValueSet
};

// The same, for text.
std::optional<ListedValues> FindListedValues(duck::ClientContext& context,
                                             const duck::Expression& condition);

// As CompilePredicate, for bounds that may be a file's and so have value sets.
Predicate CompileFilePredicate(duck::ClientContext& context, const duck::Expression& condition);

}  // namespace lacuna::query
