#include "postgres/connection.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>

#include <array>
#include <cerrno>
#include <utility>

#include "net/tls/x509.h"
#include "postgres/wire.h"

namespace lacuna::postgres {

Result<TlsServer> LoadTlsServer(const Path& certificate, const Path& key, const Path& client_ca) {
  TlsServer server(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  const auto unusable = [](const Path& path) {
    const char* cause = ERR_reason_error_string(ERR_get_error());
    return Fail(Code::kInvalid, Reason::kBadCertificate, "can't use {}: {}", path.string(),
                cause != nullptr ? cause : "it can't be read");
  };
  SSL_CTX_set_min_proto_version(server.get(), TLS1_2_VERSION);
  SSL_CTX_set_mode(server.get(), SSL_MODE_ENABLE_PARTIAL_WRITE);
  SSL_CTX_set_options(server.get(), SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(server.get(), SSL_SESS_CACHE_OFF);
  if (SSL_CTX_use_certificate_chain_file(server.get(), certificate.c_str()) != 1)
    return unusable(certificate);
  if (SSL_CTX_use_PrivateKey_file(server.get(), key.c_str(), SSL_FILETYPE_PEM) != 1)
    return unusable(key);
  if (!client_ca.empty()) {
    if (SSL_CTX_load_verify_file(server.get(), client_ca.c_str()) != 1) return unusable(client_ca);
    SSL_CTX_set_verify(server.get(), SSL_VERIFY_PEER, nullptr);
  }
  return server;
}

Connection::Connection(net::Socket socket, std::stop_token stop)
    : socket_(std::move(socket)), stop_(std::move(stop)), tls_(nullptr, SSL_free) {}

Connection::~Connection() = default;

template <typename Try>
Result<size_t> Connection::Retry(int16_t events, Try attempt) {
  while (true) {
    ERR_clear_error();
    const ssize_t done = attempt();
    if (done > 0) return static_cast<size_t>(done);
    pollfd wanted{.fd = socket_.fd(), .events = events};
    if (tls_) {
      const int cause = SSL_get_error(tls_.get(), static_cast<int>(done));
      if (cause != SSL_ERROR_WANT_READ && cause != SSL_ERROR_WANT_WRITE) return net::Closed();
      wanted.events = cause == SSL_ERROR_WANT_READ ? POLLIN : POLLOUT;
    } else if (done == 0 || (errno != EAGAIN && errno != EINTR)) {
      return net::Closed();
    }
    const std::stop_callback wake(stop_, [this] { socket_.Shutdown(); });
    ::poll(&wanted, 1, deadline_ == Deadline::max() ? -1 : 100);
    if (Clock::now() > deadline_) return net::TimedOut();
  }
}

Status Connection::StartTls(const TlsServer& server) {
  // Anyone on the way could have written what came before the handshake.
  if (!in_.empty()) return Malformed("request for TLS");
  tls_.reset(SSL_new(server.get()));
  SSL_set_fd(tls_.get(), socket_.fd());
  return Retry(POLLIN, [this] { return SSL_accept(tls_.get()); }).status();
}

bool Connection::has_certificate() const {
  return tls_ && SSL_get0_peer_certificate(tls_.get()) != nullptr &&
         SSL_get_verify_result(tls_.get()) == X509_V_OK;
}

std::string Connection::certificate_serial() const {
  return has_certificate() ? net::SerialOf(*SSL_get0_peer_certificate(tls_.get())) : "";
}

Status Connection::Need(size_t bytes) {
  std::array<char, 16 << 10> piece;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  while (in_.size() < bytes) {
    LACUNA_ASSIGN(const size_t count, Retry(POLLIN, [&]() -> ssize_t {
                    return tls_ ? SSL_read(tls_.get(), piece.data(), piece.size())
                                : ::recv(socket_.fd(), piece.data(), piece.size(), 0);
                  }));
    in_.append(piece.data(), count);
  }
  return {};
}

Result<std::string> Connection::ReadBody(size_t position, uint32_t bytes_max) {
  LACUNA_TRY(Need(position + 4));
  const auto length = Reader(std::string_view(in_).substr(position)).Int<uint32_t>();
  if (length < 4 || length > bytes_max)
    return SqlError("08P01", "a message may have 4 to {} bytes, not {}", bytes_max, length);
  LACUNA_TRY(Need(position + length));
  std::string body = in_.substr(position + 4, length - 4);
  in_.erase(0, position + length);
  return body;
}

Result<std::string> Connection::ReadFirst(uint32_t bytes_max) { return ReadBody(0, bytes_max); }

Result<Received> Connection::Read(uint32_t bytes_max) {
  LACUNA_TRY(Need(1));
  Received message{.kind = in_[0]};
  LACUNA_ASSIGN(message.body, ReadBody(1, bytes_max));
  return message;
}

Status Connection::Flush() { return Send(""); }

Status Connection::Send(std::string_view bytes) {
  const std::string gathered = std::exchange(out_, "");
  for (std::string_view rest : {std::string_view(gathered), bytes}) {
    while (!rest.empty()) {
      LACUNA_ASSIGN(const size_t count, Retry(POLLOUT, [&]() -> ssize_t {
                      const size_t size = std::min<size_t>(rest.size(), 1 << 30);
                      return tls_ ? SSL_write(tls_.get(), rest.data(), static_cast<int>(size))
                                  : ::send(socket_.fd(), rest.data(), size, MSG_NOSIGNAL);
                    }));
      rest.remove_prefix(count);
    }
  }
  return {};
}

}  // namespace lacuna::postgres
