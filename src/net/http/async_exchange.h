// Handlers that are coroutines: no thread waits for a slow client.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <span>
#include <stop_token>
#include <string>
#include <string_view>

#include "base/result.h"
#include "net/http/http.h"
#include "net/http/server.h"
#include "net/tls/identity.h"
#include "net/transport/task.h"

namespace lacuna::net {

// BlockingExchange (net/http/server.h) gives the contract of each method. A handler runs on one of
// the server's I/O threads, which it shares with other connections: give slow work to Offload().
// With several I/O threads, handlers run at the same time.
class AsyncExchange {
 public:
  virtual ~AsyncExchange() = default;

  virtual const RequestHead& request() const = 0;
  virtual const Identity* peer() const = 0;
  virtual Address remote_address() const = 0;
  virtual std::stop_token stop_token() const = 0;

  virtual Task<Result<std::string_view>> ReadSome() = 0;
  virtual Task<Result<std::string>> ReadBody(uint64_t bytes_max) = 0;

  virtual Task<Status> Respond(Response response) = 0;
  virtual Task<Status> Begin(ResponseHead head) = 0;
  // Pieces of 128 to 256 KiB are the cheapest. Other connections get a turn after each.
  virtual Task<Status> Write(std::string_view bytes) = 0;
  virtual Task<Status> Finish() = 0;

  // Replaces ServerOptions::stall_timeout for the rest of this exchange.
  virtual void SetStallTimeout(std::chrono::milliseconds timeout) = 0;

  // Runs a task that writes a large body on one of the server's bulk threads, if it has any, so
  // that no small request waits behind it. The task must use nothing that belongs to this thread.
  virtual Task<Status> InBulk(Task<Status> write_body) = 0;

  // Run on one of the server's threads for blocking work, and return when that has ended.
  virtual Task<> Offload(std::function<void()> work) = 0;
  virtual Task<> RunBlocking(const Handler& handler) = 0;
};

struct AsyncHandler {
  std::function<Task<>(AsyncExchange&)> serve;
};

}  // namespace lacuna::net
