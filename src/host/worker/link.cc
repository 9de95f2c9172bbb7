#include "host/worker/link.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <vector>

#include "base/bytes.h"
#include "base/descriptors.h"
#include "base/file.h"
#include "host/send_all.h"

namespace lacuna::host {
namespace {

constexpr size_t kHeadBytes = 17;  // The kind, the tag and the body's length.
constexpr size_t kBufferBytes = size_t{64} << 10;
constexpr int kKernelBufferBytes = 1 << 20;

void AppendHead(Kind kind, uint64_t tag, uint64_t body_bytes, std::string& out) {
  ByteWriter head;
  head.U8(static_cast<uint8_t>(kind));
  head.U64(tag);
  head.U64(body_bytes);
  out += head.view();
}

}  // namespace

Result<std::pair<net::Socket, net::Socket>> WorkerLink::MakePair() {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return SystemError(errno, "make", "a socket pair");
  }
  for (const int end : ends) {
    ::setsockopt(end, SOL_SOCKET, SO_SNDBUF, &kKernelBufferBytes, sizeof kKernelBufferBytes);
  }
  return std::pair(net::Socket(ends[0]), net::Socket(ends[1]));
}

bool WorkerLink::Send(Kind kind, uint64_t tag, std::span<const std::string_view> parts) {
  std::vector<std::string_view> all(1);
  all.insert(all.end(), parts.begin(), parts.end());
  uint64_t body_bytes = 0;
  for (const std::string_view part : parts) body_bytes += part.size();
  const MutexLock lock(send_mutex_);
  AppendHead(kind, tag, body_bytes, queued_);
  all.front() = queued_;
  const bool sent = SendAll(fd(), all, kNoStallLimit);
  queued_.clear();
  return sent;
}

bool WorkerLink::Queue(Kind kind, uint64_t tag, std::string_view body) {
  MutexLock lock(send_mutex_);
  if (queued_.size() + body.size() > kBufferBytes) {
    lock.unlock();
    return Send(kind, tag, body);
  }
  AppendHead(kind, tag, body.size(), queued_);
  queued_ += body;
  return true;
}

std::optional<Message> WorkerLink::Receive(uint64_t bytes_max) {
  std::array<char, kHeadBytes> bytes{};
  if (!ReadExactly(bytes)) return std::nullopt;
  ByteReader head({bytes.data(), bytes.size()});
  Message message{.kind = static_cast<Kind>(head.U8()), .tag = head.U64()};
  const uint64_t body_bytes = head.U64();
  if (body_bytes > bytes_max) return std::nullopt;
  message.body.resize(body_bytes);
  if (!ReadExactly(message.body)) return std::nullopt;
  return message;
}

bool WorkerLink::ReadExactly(std::span<char> bytes) {
  buffer_.resize(kBufferBytes);
  while (true) {
    const size_t copied = unread_.copy(bytes.data(), bytes.size());
    unread_.remove_prefix(copied);
    bytes = bytes.subspan(copied);
    if (bytes.empty()) return true;
    const bool direct = bytes.size() >= kBufferBytes;
    const std::span<char> space = direct ? bytes : std::span(buffer_);
    std::vector<int> descriptors;
    const ssize_t got = ReceiveDescriptors(fd(), space, descriptors);
    if (!descriptors.empty())
      sockets_ = std::vector<net::Socket>(descriptors.begin(), descriptors.end());
    if (got <= 0) return false;
    if (direct) {
      bytes = bytes.subspan(got);
    } else {
      unread_ = std::string_view(buffer_).substr(0, got);
    }
  }
}

bool WorkerLink::SendFile(int descriptor, uint64_t tag) {
  std::string head;
  AppendHead(Kind::kSockets, tag, 0, head);
  const MutexLock lock(send_mutex_);
  return SendDescriptors(fd(), head, {&descriptor, 1});
}

bool WorkerLink::SendSockets(std::span<const net::Socket> sockets) {
  std::vector<int> descriptors;
  for (const net::Socket& socket : sockets) descriptors.push_back(socket.fd());
  std::string head;
  AppendHead(Kind::kSockets, 0, 0, head);
  const MutexLock lock(send_mutex_);
  return SendDescriptors(fd(), head, descriptors);
}

}  // namespace lacuna::host
