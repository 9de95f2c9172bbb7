// The calls whose changes go in batches. The caller has checked the grant for any `table`.
#pragma once

#include <string>

#include "origin/server/commit_queue.h"

namespace lacuna::origin {

net::Task<Status> ServeAppend(Core& core, CommitQueue& queue, net::AsyncExchange& exchange);
net::Task<Status> ServeReceipts(Core& core, CommitQueue& queue, net::AsyncExchange& exchange,
                                std::string table);

}  // namespace lacuna::origin
