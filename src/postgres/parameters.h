// A client's parameters, as the host takes them. Values are bound, as PostgreSQL's text for them,
// and only their types are written into the SQL.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"
#include "host/json.h"
#include "postgres/wire.h"

namespace lacuna::postgres {

struct BoundSql {
  std::string sql;
  host::Json params = host::Json::object();
};

// The highest n of the $n in `sql`.
Result<size_t> CountParameters(std::string_view sql);

// Notes plain types that a cast names at a parameter's first use, as in $1::oid[]. The host has no
// type for some of them, and never sees some parts of a query of the catalog.
void FindWrittenTypes(std::string_view sql, std::span<uint32_t> types);

// `types` has an entry for each parameter, as the client declared it or kUnspecified. An
// unspecified one stays untyped, and if it is binary it has the form of its entry in `told_types`.
Result<BoundSql> BindParameters(std::string_view sql, std::span<const uint32_t> types,
                                std::span<const uint32_t> told_types, const BindRequest& request);

}  // namespace lacuna::postgres
