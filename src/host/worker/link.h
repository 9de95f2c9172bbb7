// Messages between the daemon and one of its child processes, over a socket pair.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/mutex.h"
#include "base/result.h"
#include "host/worker/protocol.h"
#include "net/transport/socket.h"

namespace lacuna::host {

struct Message {
  Kind kind = Kind::kReply;
  uint64_t tag = 0;  // Kind says what it means.
  std::string body;
};

// Any thread may send, and one at a time may receive. Every call blocks. A false or an empty result
// means that the other side has gone.
class WorkerLink {
 public:
  explicit WorkerLink(net::Socket socket) : socket_(std::move(socket)) {}

  static Result<std::pair<net::Socket, net::Socket>> MakePair();

  // The body is the parts, one after another.
  bool Send(Kind kind, uint64_t tag, std::span<const std::string_view> parts);
  bool Send(Kind kind, uint64_t tag, std::string_view body) { return Send(kind, tag, {&body, 1}); }
  // The same, but a short message waits for the next Send, which spares the other side a wake-up.
  bool Queue(Kind kind, uint64_t tag, std::string_view body);

  // Also empty if the next body is longer than `bytes_max`.
  std::optional<Message> Receive(uint64_t bytes_max = UINT64_MAX);

  // Sends a kSockets, ahead of what is queued. Once that is received, TakeSockets gives copies.
  bool SendSockets(std::span<const net::Socket> sockets);
  // The same for an open file, in answer to the call with that tag.
  bool SendFile(int descriptor, uint64_t tag);
  std::vector<net::Socket> TakeSockets() { return std::exchange(sockets_, {}); }

  int fd() const { return socket_.fd(); }

 private:
  bool ReadExactly(std::span<char> bytes);

  net::Socket socket_;
  Mutex send_mutex_;
  std::string queued_ LACUNA_GUARDED_BY(send_mutex_);
  std::string buffer_;
  std::string_view unread_;           // in `buffer_`
  std::vector<net::Socket> sockets_;  // the last that came
};

}  // namespace lacuna::host
