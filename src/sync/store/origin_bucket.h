// An origin's bucket, in S3.
#pragma once

#include <memory>

#include "origin/bucket/object_store.h"

namespace lacuna::sync {

std::shared_ptr<origin::ObjectStore> ConnectOriginBucket();

}  // namespace lacuna::sync
