// One client's socket, with blocking reads and writes.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <stop_token>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/file.h"
#include "base/result.h"
#include "net/transport/socket.h"

namespace lacuna::postgres {

using TlsServer = std::shared_ptr<SSL_CTX>;

// With a `client_ca`, a client that shows a certificate must show one that it signed.
Result<TlsServer> LoadTlsServer(const Path& certificate, const Path& key, const Path& client_ca);

struct Received {
  char kind = 0;
  std::string body;
};

// For one thread. Any error leaves it useless.
class Connection {
 public:
  // `stop` fails whatever is waiting.
  Connection(net::Socket socket, std::stop_token stop);
  ~Connection();

  // For all reads and writes from now on.
  void SetDeadline(Deadline deadline) { deadline_ = deadline; }

  Status StartTls(const TlsServer& server);
  bool is_encrypted() const { return tls_ != nullptr; }
  bool has_certificate() const;
  std::string certificate_serial() const;  // Empty if it has none.
  bool HungUp() const { return stop_.stop_requested() || socket_.HungUp(); }

  // A connection's first messages have no kind.
  Result<std::string> ReadFirst(uint32_t bytes_max);
  Result<Received> Read(uint32_t bytes_max);

  // Messages gather here until Flush.
  std::string& out() { return out_; }
  Status Flush();
  // Sends what has gathered, and then `bytes`.
  Status Send(std::string_view bytes);

 private:
  Status Need(size_t bytes);
  Result<std::string> ReadBody(size_t position, uint32_t bytes_max);
  // Tries a read, a write or a handshake until it gets somewhere.
  template <typename Try>
  Result<size_t> Retry(int16_t events, Try attempt);

  net::Socket socket_;
  const std::stop_token stop_;
  std::unique_ptr<SSL, void (*)(SSL*)> tls_;
  Deadline deadline_ = Deadline::max();
  std::string in_;
  std::string out_;
};

}  // namespace lacuna::postgres
