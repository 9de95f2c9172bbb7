// Plain Parquet in S3, taken by the same rules as on disk.
#pragma once

#include <string>

#include "base/result.h"
#include "publish/publish.h"
#include "sync/store/store.h"

namespace lacuna::sync {

struct FolderFiles {
  publish::FoundFiles found;
  bool is_spark_sink = false;  // so the files are those that its log lists
};

// The files of a folder on disk or in S3, as publish::FindInputFiles gives them. Fails with
// kInvalid (table_format) if any belongs to another table format than Spark's streaming sink. With
// `plain_files`, no log counts. `store` must outlive the result.
Result<FolderFiles> FindFolderFiles(Store& store, const std::string& url,
                                    const publish::PublishRequest& settings);

// Turns the request's paths into inputs, from the first in S3 on, so that they keep their order.
Status FindObjectsToPublish(Store& store, publish::PublishRequest& request,
                            const publish::Workspace& workspace);

}  // namespace lacuna::sync
