// An HTTP/1.1 client over mutual TLS, with a pool of kept-alive connections.
#pragma once

#include <chrono>
#include <memory>

#include "base/result.h"
#include "net/address.h"
#include "net/http/http.h"
#include "net/tls/identity.h"
#include "net/tls/tls.h"
#include "net/transport/task.h"

namespace lacuna::net {

struct ClientOptions {
  std::shared_ptr<TlsContext> tls;
  Role server_role = Role::kOrigin;  // Any other server is kDenied. etcd is Role::kCatalog.
  // The pool closes the least recently used connections past this many, over all servers.
  size_t idle_connections_max = 64;
  // Beyond that limit, it keeps one connection to each server. A client of 48 origins would
  // otherwise begin most of its requests with a handshake.
  bool keeps_one_to_each = false;
  std::chrono::milliseconds idle_timeout = std::chrono::minutes(5);
  // Connect once, on the first call, and never again: when that connection is lost or busy, a call
  // fails with kUnavailable, unsent. For a caller that must notice a server's restart.
  bool single_connection = false;
};

// Thread-safe, and has no threads: a call does its work on the thread or executor that made it.
//
// Any status is a successful call; errors are as for Stream, or kCancelled, or kCorrupt for a
// reply that is not HTTP. A body that is cut short is an error. A request that finds a pooled
// connection dead before any reply is sent again on a new one (unless it has a `source`), so
// requests must be safe to repeat. A reply that comes before the whole body was sent is returned.
//
// A call with no deadline closes its connection, and the idle ones, if that has stopped
// acknowledging packets while a new one works, as after a move to another network.
class HttpClient {
 public:
  explicit HttpClient(ClientOptions options);
  ~HttpClient();

  Result<Response> Call(const Address& address, const Request& request,
                        const CallOptions& options = {});
  Status Call(const Address& address, const Request& request, const ResponseSink& sink,
              const CallOptions& options = {});

  Task<Result<Response>> AsyncCall(Address address, Request request, CallOptions options = {});
  Task<Status> AsyncCall(Address address, Request request, ResponseSink sink,
                         CallOptions options = {});

  // Puts a new connection in the pool.
  Task<Status> ConnectAhead(Address address, CallOptions options = {});
  // Whether a call to `address` could skip the handshake.
  bool HasIdleConnection(const Address& address) const;
  // Closes the pooled connections, to any server, that have not worked since `moment`.
  void CloseIdleSince(Deadline moment);
  // The shortest to any server, in the minutes up to the last call. Zero before the first.
  Duration LeastRoundTrip() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace lacuna::net
