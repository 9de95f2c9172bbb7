// A backup's folder in S3.
#pragma once

#include <memory>
#include <string>

#include "backup/place.h"
#include "publish/workspace.h"

namespace lacuna::sync {

// `url` is as in Object. Files pass through the workspace's temporary folder, as Store::Fetch says.
std::unique_ptr<backup::BackupPlace> PlaceInBucket(std::string url,
                                                   const publish::Workspace& workspace);

}  // namespace lacuna::sync
