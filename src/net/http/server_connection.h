// The requests of one connection to an HttpServer.
#pragma once

#include <atomic>
#include <cstdint>
#include <stop_token>

#include "base/thread_pool.h"
#include "net/http/async_exchange.h"
#include "net/http/bulk_threads.h"
#include "net/http/server.h"
#include "net/transport/stream.h"
#include "net/transport/task.h"

namespace lacuna::net {

// What a server's connections share.
struct ServerContext {
  const ServerOptions& options;
  const AsyncHandler& handler;
  ThreadPool& pool;
  std::atomic<uint64_t>& requests;
  BulkThreads& bulk;
};

// Returns when the connection is of no more use. Handlers get `gone` as their stop token.
Task<> ServeRequests(ServerContext server, Stream& stream, std::stop_token gone);

}  // namespace lacuna::net
