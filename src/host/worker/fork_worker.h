// A worker's first moment, up to its greeting.
#pragma once

#include <cstdint>
#include <functional>

#include "host/worker/link.h"
#include "host/worker/protocol.h"
#include "net/transport/socket.h"

namespace lacuna::host {

// Forks a worker that calls `work`, and ends the calling process, which makes the worker the
// daemon's child. So the daemon learns how it ended, and it outlives the template.
//
// The daemon first sends the number of the worker's desk, as the tag of a kSettings.
// Once the worker has greeted the daemon on `socket`, it has its folder and may be stopped: it goes
// on if the daemon dies.
[[noreturn]] void ForkWorker(net::Socket socket, const WorkerSettings& settings,
                             const std::function<void(WorkerLink&, uint64_t desk)>& work);

}  // namespace lacuna::host
