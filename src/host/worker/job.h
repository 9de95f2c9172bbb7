// One query in a worker: from the user's bytes to those of the answer.
#pragma once

#include "host/worker/daemon.h"
#include "host/worker/protocol.h"
#include "query/engine.h"

namespace lacuna::host {

// Receives the job's inputs, runs it, and ends with kDone. `threads` may encode the answer.
void RunJob(const Job& job, Daemon& daemon, query::Engine& engine, query::Source& source,
            size_t threads);

}  // namespace lacuna::host
