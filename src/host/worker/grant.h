// The memory that a worker may hold until the daemon's next look.
//
// The daemon may wait long for a core while its workers run. So each worker measures itself, on a
// timer of its own processor time, without which it can't grow. Past its grant it stands still,
// until the daemon grants more or kills it.
#pragma once

#include <sys/types.h>

#include <cstdint>

namespace lacuna::host {

// In private bytes, as Residence counts them.
void SetGrant(pid_t worker, uint64_t bytes);

// For the worker, once it has called OwnResidence() and before it is confined. It takes SIGPROF.
void KeepWithinGrant();
// For a thread that must go on while the others stand still.
void ExemptThreadFromGrant();

}  // namespace lacuna::host
