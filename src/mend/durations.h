// Parquet has no type for durations. Ours are 64-bit nanoseconds, which Arrow's key in the footer
// declares to Arrow, pandas and Polars, and to us.
#pragma once

#include <cstddef>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/file.h"
#include "base/result.h"

// Only declared, since the engine has a Thrift of its own that must not meet Arrow's.
namespace parquet {
class SchemaDescriptor;
}

namespace lacuna::mend {

// The value for Arrow's key, given the places of the durations among all leaves. It depends on
// nothing else, so files that can be merged agree on it, and it outlives a compaction. May throw.
std::string DurationsKeyValue(const parquet::SchemaDescriptor& schema,
                              const std::vector<int>& leaves);

// Adds that key to a finished file that lacks it.
Status DeclareDurations(File& file, const std::vector<int>& leaves);

// The places, among its own leaves, of the nanosecond durations of each top-level column that has
// any, if this is that key. Throws if its value is malformed.
std::map<std::string, std::vector<size_t>> DeclaredDurations(std::string_view key,
                                                             std::string_view value);

}  // namespace lacuna::mend
