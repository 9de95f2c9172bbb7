// Running `lacuna merge` for an origin.
#pragma once

#include "base/file.h"
#include "cli/connection.h"
#include "origin/merger.h"

namespace lacuna::cli {

// A merger shares the origin's standard error, and dies with the thread that started it. Its
// temporary files go below `folder`, which is the origin's own.
origin::MergerStarter MergeInChildren(ConnectionSettings connection, Path folder);

}  // namespace lacuna::cli
