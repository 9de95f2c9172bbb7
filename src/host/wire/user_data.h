// The parameters and tables that come with a query, as checked Arrow data.
#pragma once

#include <arrow/c/abi.h>
#include <arrow/type_fwd.h>

#include <memory>
#include <string>

#include "base/result.h"
#include "host/json.h"

namespace lacuna::host {

using UserData = std::shared_ptr<arrow::Table>;

// Reads an Arrow IPC stream, and checks every offset in it.
Result<UserData> ReadUserData(std::string stream);

// One row, from a JSON array or object whose values are scalars or lists.
Result<UserData> ParamsFromJson(const Json& params);

// A new stream over the data, which releases itself. A query that runs again needs another.
Result<std::shared_ptr<ArrowArrayStream>> OpenStream(const UserData& data);

}  // namespace lacuna::host
