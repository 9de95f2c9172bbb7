#include "host/send_all.h"

#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <vector>

namespace lacuna::host {

bool SendAll(int socket, std::span<const std::string_view> parts, int stall_milliseconds_max) {
  std::vector<iovec> vectors;
  for (const std::string_view part : parts) {
    if (!part.empty()) vectors.push_back({const_cast<char*>(part.data()), part.size()});
  }
  for (std::span<iovec> left = vectors; !left.empty();) {
    const msghdr message{.msg_iov = left.data(),
                         .msg_iovlen = std::min<size_t>(left.size(), IOV_MAX)};
    const ssize_t sent = ::sendmsg(socket, &message, MSG_NOSIGNAL | MSG_DONTWAIT);
    if (sent < 0) {
      pollfd room{.fd = socket, .events = POLLOUT};
      if (errno != EAGAIN || ::poll(&room, 1, stall_milliseconds_max) == 0) return false;
      continue;
    }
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

}  // namespace lacuna::host
