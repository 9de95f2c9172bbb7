#include "net/http/unix_client.h"

#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>

#include "net/http/codec.h"
#include "net/transport/socket.h"

namespace lacuna::net {
namespace {

// Returns the events that came.
Result<int> Await(const Socket& socket, int16_t events, const CallOptions& options) {
  const Deadline deadline = Sooner(options.deadline, options.stall_timeout);
  for (Deadline now = Clock::now(); now < deadline; now = Clock::now()) {
    const auto wait = std::chrono::ceil<std::chrono::milliseconds>(
        std::min<Duration>(deadline - now, std::chrono::hours(1)));
    pollfd entry{.fd = socket.fd(), .events = events, .revents = 0};
    if (poll(&entry, 1, static_cast<int>(wait.count())) > 0) return entry.revents;
  }
  return TimedOut();
}

// Returns false if the server has answered or gone, and wants no more.
Result<bool> SendAll(const Socket& socket, std::string_view bytes, const CallOptions& options) {
  while (!bytes.empty()) {
    const ssize_t sent = send(socket.fd(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (sent >= 0) {
      bytes.remove_prefix(sent);
      continue;
    }
    if (errno != EAGAIN) return false;
    LACUNA_ASSIGN(const int events, Await(socket, POLLIN | POLLOUT, options));
    if (events != POLLOUT) return false;
  }
  return true;
}

Status Send(const Socket& socket, const Request& request, const CallOptions& options) {
  RequestWriter writer(request, "localhost");
  while (!writer.done()) {
    LACUNA_ASSIGN(const auto pieces, writer.Next());
    for (const std::string_view piece : pieces) {
      LACUNA_ASSIGN(const bool wanted, SendAll(socket, piece, options));
      if (!wanted) return {};
    }
  }
  return {};
}

Status Receive(const Socket& socket, MessageReader& reader, const ResponseSink& sink,
               const CallOptions& options) {
  while (!options.stop.stop_requested()) {
    LACUNA_TRY(Await(socket, POLLIN, options));
    const std::span<char> space = reader.Space();
    const ssize_t received = recv(socket.fd(), space.data(), space.size(), 0);
    if (received < 0 && errno == EAGAIN) continue;
    if (received <= 0) return Closed();
    reader.Filled(received);
    LACUNA_ASSIGN(const bool ended, Deliver(reader, sink));
    if (ended) return {};
  }
  return Cancelled();
}

}  // namespace

Status CallUnix(const std::filesystem::path& socket_path, const Request& request,
                const ResponseSink& sink, const CallOptions& options) {
  LACUNA_ASSIGN(const Socket socket, ConnectUnix(socket_path));
  const std::stop_callback on_stop(options.stop, [&] { socket.Shutdown(); });
  MessageReader reader(MessageReader::ForResponseTo(request));
  Status status = Send(socket, request, options);
  if (status.ok()) status = Receive(socket, reader, sink, options);
  if (!status.ok() && options.stop.stop_requested()) return Cancelled();
  return status;
}

Result<Response> CallUnix(const std::filesystem::path& socket_path, const Request& request,
                          const CallOptions& options) {
  Response response;
  LACUNA_TRY(
      CallUnix(socket_path, request, CollectInto(response, options.response_bytes_max), options));
  return response;
}

}  // namespace lacuna::net
