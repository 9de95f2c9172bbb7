// An Iceberg table's metadata file (the Iceberg table specification, versions 1 and 2).
#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "sync/snapshot.h"
#include "sync/store/store.h"

namespace lacuna::sync {

struct IcebergMetadata {
  std::string root;  // the table's folder
  std::string url;
  nlohmann::json json;
};

// `source` is such a file, or a table's folder, whose file with the highest number is then taken.
// Empty if it is neither. Fails with kInvalid (ambiguous_source) if only a catalog could choose.
Result<std::optional<IcebergMetadata>> ReadIcebergMetadata(Store& store, const std::string& source);

// The rest throw if the metadata is malformed.

Result<std::vector<SourceColumn>> IcebergColumns(const nlohmann::json& metadata);
// The address of a file that the table names. A table that was copied still names its old place.
Result<std::string> IcebergUrl(const IcebergMetadata& metadata, std::string_view path);

}  // namespace lacuna::sync
