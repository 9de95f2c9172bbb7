// What a worker, or a merge's decoder, may still do once it has started.
#pragma once

#include "base/file.h"
#include "base/result.h"

namespace lacuna::host {

// Whether the kernel can keep a process from files. That takes Landlock, from Linux 5.13 on.
bool CanConfineFiles();

// These need files, so they come before Confine.
void LoadTimeZones();
// If the machine runs out of memory, the kernel takes this process before its daemon.
void DieFirstWithoutMemory();

// From here on, the calling thread and those that it starts can make only the system calls that a
// query needs. So they open no socket, start no program, and reach no other process. If
// CanConfineFiles(), they can also open no file, but for reading those below `readable` and using
// those below `writable`. Open descriptors stay as they are.
Status Confine(const Path& readable, const Path& writable);

}  // namespace lacuna::host
