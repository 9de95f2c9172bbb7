// A client's parameters, as the host takes them. Values are bound, and only their types are written
// into the SQL.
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

// `types` has an entry for each parameter, as the client declared it or kUnspecified.
Result<BoundSql> BindParameters(std::string_view sql, std::span<const uint32_t> types,
                                const BindRequest& request);

}  // namespace lacuna::postgres
