#include "host/worker/link.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <cstring>
#include <vector>

#include "base/bytes.h"
#include "base/file.h"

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

iovec VectorOf(std::string_view bytes) { return {const_cast<char*>(bytes.data()), bytes.size()}; }

template <typename SystemCall>
ssize_t Uninterrupted(const SystemCall& call) {
  ssize_t result = call();
  while (result < 0 && errno == EINTR) result = call();
  return result;
}

bool WriteAll(int fd, std::span<iovec> left) {
  while (!left.empty()) {
    const msghdr message{.msg_iov = left.data(),
                         .msg_iovlen = std::min<size_t>(left.size(), IOV_MAX)};
    const ssize_t sent = Uninterrupted([&] { return ::sendmsg(fd, &message, MSG_NOSIGNAL); });
    if (sent < 0) return false;
    auto bytes = static_cast<size_t>(sent);
    for (; !left.empty() && bytes >= left.front().iov_len; left = left.subspan(1)) {
      bytes -= left.front().iov_len;
    }
    if (left.empty()) break;
    left.front() = {static_cast<char*>(left.front().iov_base) + bytes,
                    left.front().iov_len - bytes};
  }
  return true;
}

// One byte, with room for one descriptor beside it.
struct Envelope {
  char byte = 0;
  iovec vector{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr message{.msg_iov = &vector,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
};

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
  std::vector<iovec> vectors(1);
  uint64_t body_bytes = 0;
  for (const std::string_view part : parts) {
    vectors.push_back(VectorOf(part));
    body_bytes += part.size();
  }
  const MutexLock lock(send_mutex_);
  AppendHead(kind, tag, body_bytes, queued_);
  vectors.front() = VectorOf(queued_);
  const bool sent = WriteAll(fd(), vectors);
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
    const ssize_t got = Uninterrupted([&] { return ::recv(fd(), space.data(), space.size(), 0); });
    if (got <= 0) return false;
    if (direct) {
      bytes = bytes.subspan(got);
    } else {
      unread_ = std::string_view(buffer_).substr(0, got);
    }
  }
}

bool WorkerLink::SendSocket(const net::Socket& socket) const {
  Envelope envelope;
  cmsghdr* const rights = CMSG_FIRSTHDR(&envelope.message);
  *rights = {.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  const int passed = socket.fd();
  std::memcpy(CMSG_DATA(rights), &passed, sizeof passed);
  return Uninterrupted([&] { return ::sendmsg(fd(), &envelope.message, MSG_NOSIGNAL); }) == 1;
}

std::optional<net::Socket> WorkerLink::ReceiveSocket() const {
  Envelope envelope;
  if (Uninterrupted([&] { return ::recvmsg(fd(), &envelope.message, 0); }) != 1)
    return std::nullopt;
  const cmsghdr* const rights = CMSG_FIRSTHDR(&envelope.message);
  if (rights == nullptr) return std::nullopt;
  int passed = -1;
  std::memcpy(&passed, CMSG_DATA(rights), sizeof passed);
  return net::Socket(passed);
}

}  // namespace lacuna::host
