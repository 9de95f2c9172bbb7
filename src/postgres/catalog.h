// Enough of pg_catalog for tools to list tables and columns. It is made from the host's
// information_schema by the query itself, so it is as fresh as any answer.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "postgres/settings.h"

namespace lacuna::postgres {

// SQL that the host can answer. It is unchanged unless it uses PostgreSQL's catalog or asks about
// the session. Nothing means that it lists what Lacuna never has, such as indexes.
Result<std::optional<std::string>> ForHost(std::string_view sql, const Settings& settings);

}  // namespace lacuna::postgres
