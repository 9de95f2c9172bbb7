// Which of an Iceberg table's metadata files is the committed one.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "sync/iceberg/metadata.h"
#include "sync/iceberg/options.h"
#include "sync/store/store.h"

namespace lacuna::sync {

// Whether the address ends as that of a metadata file does. Such a file is one state of its table.
bool IsMetadataFile(std::string_view url);

// `source` is a table's name if there is a catalog. Otherwise it is a metadata file, or a table's
// folder with a version hint. Empty if it has no sign of Iceberg. Fails with kInvalid
// (ambiguous_source) if only a catalog could choose.
Result<std::optional<IcebergMetadata>> FindCommitted(Store& store, const std::string& source,
                                                     const IcebergOptions& options);

// For a Delta table's folder. Fails with kInvalid (ambiguous_source) if it is an Iceberg table's
// too, unless that only follows the Delta log.
Status RefuseIcebergBesideDelta(Store& store, const std::string& source);

}  // namespace lacuna::sync
