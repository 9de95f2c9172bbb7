// The files of an Iceberg snapshot.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <vector>

#include "base/result.h"
#include "sync/iceberg/metadata.h"
#include "sync/store/store.h"

namespace lacuna::sync {

struct IcebergFile {
  Object object;
  bool holds_deletes = false;  // of rows by their places
  int64_t sequence = 0;
  int spec = 0;
  nlohmann::json partition;  // by the id of the partition field
};

// Oldest first. Fails with kInvalid (unsupported_source) if any is not Parquet, or holds equality
// deletes. Throws if `snapshot` is malformed.
Result<std::vector<IcebergFile>> ReadLiveFiles(Store& store, const IcebergMetadata& metadata,
                                               const nlohmann::json& snapshot);

}  // namespace lacuna::sync
