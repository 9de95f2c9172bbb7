// What a worker, or a merge's decoder, may still do once it has started.
#pragma once

#include "base/file.h"
#include "base/result.h"

namespace lacuna::host {

// These need files, so they come before Confine.
void LoadTimeZones();
// If the machine runs out of memory, the kernel takes this process before its daemon.
void DieFirstWithoutMemory();

// From here on, the calling thread and those that it starts can make only the system calls that a
// query needs. So they open no socket, start no program, and reach no other process. Nor
// can they open a file, but for reading those below `readable`. Telling those from others takes
// Landlock (Linux 5.13), so without it they can open none. Open descriptors stay as they are.
Status Confine(const Path& readable = {});

}  // namespace lacuna::host
