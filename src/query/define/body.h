// A definition's statement, parsed and made ready for the binder.
#pragma once

#include <cstdint>
#include <optional>

#include "base/result.h"
#include "duckdb/parser/parsed_data/create_info.hpp"
#include "query/definition.h"
#include "query/duck.h"

namespace lacuna::query {

// In Lacuna's dialect, whatever the query's. Its expressions' locations start at `location`. An
// error names the file and the line.
Result<duck::unique_ptr<duck::CreateInfo>> ParseDefinition(duck::ClientContext& context,
                                                           const Definition& definition,
                                                           uint64_t location);

// The location that an exception of the engine points at.
std::optional<uint64_t> LocationOf(const std::exception& exception);

}  // namespace lacuna::query
