// An Iceberg table as a source.
#pragma once

#include <optional>
#include <string>

#include "base/result.h"
#include "sync/snapshot.h"
#include "sync/store/store.h"

namespace lacuna::sync {

// Its current snapshot, or nothing if `source` is neither an Iceberg table nor a metadata file.
Result<std::optional<SourceSnapshot>> ReadIceberg(Store& store, const std::string& source);

}  // namespace lacuna::sync
