// The keys by which values go into Bloom filters (format/bloom.h), and are looked for there.
#pragma once

#include <cstdint>
#include <vector>

#include "query/duck.h"

namespace lacuna::query {

// Whether it is a type that ids have, and its equal values have equal keys.
bool HasBloomKeys(const duck::LogicalType& type);
// Whether a value has the same key in a file's type as in its table's.
bool ShareBloomKeys(const duck::LogicalType& stored, const duck::LogicalType& read);

// One for each of the values that is not null. Their type HasBloomKeys.
void AppendBloomKeys(duck::Vector& values, size_t count, std::vector<uint64_t>& keys);

}  // namespace lacuna::query
