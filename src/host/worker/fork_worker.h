// A worker's first moment, up to its greeting.
#pragma once

#include <functional>

#include "host/worker/link.h"
#include "net/transport/socket.h"

namespace lacuna::host {

// Forks a worker that calls `work`, and ends the calling process, which makes the worker the
// daemon's child. So the daemon learns how it ended, and it outlives the template.
//
// Once the worker has greeted the daemon on `socket`, it may be stopped: it goes on if the daemon
// dies.
[[noreturn]] void ForkWorker(net::Socket socket, const std::function<void(WorkerLink&)>& work);

}  // namespace lacuna::host
