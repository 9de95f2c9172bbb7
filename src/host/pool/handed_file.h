// A file that is made for a confined process, which can't open one itself.
#pragma once

#include <cstdint>

#include "base/file.h"
#include "base/result.h"
#include "host/worker/link.h"

namespace lacuna::host {

// Makes the file, which must not exist, and its folder, and sends it for the kOpenFile with that
// tag. The caller then replies with its name.
Status HandFile(const Path& path, WorkerLink& link, uint64_t tag);

}  // namespace lacuna::host
