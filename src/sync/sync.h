// `lacuna sync`: making a table equal to a Delta table, an Iceberg table or a folder of Parquet.
#pragma once

#include <string>

#include "base/result.h"
#include "publish/publish.h"
#include "sync/store/store.h"

namespace lacuna::sync {

// Makes at most one version, which is one whole state of the source at `url` (see NormalUrl). If
// the source or the table changes under it, it starts again, a few times. `settings` gives what
// concerns how files are published, and none of which. After any error, running it again is safe.
Result<publish::Outcome> Sync(publish::Table& table, Store& store, const std::string& url,
                              const publish::PublishRequest& settings,
                              const publish::Workspace& workspace);

}  // namespace lacuna::sync
