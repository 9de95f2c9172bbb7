#include "net/transport/liveness.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

namespace lacuna::net {
namespace {

constexpr int kProbeSeconds = 1;
constexpr int kProbesMax = 127;  // The most there can be: it is not for the kernel to give up.
constexpr int kUnansweredForDoubt = 2;

void Set(const Socket& socket, int level, int option, int value) {
  ::setsockopt(socket.fd(), level, option, &value, sizeof value);
}

}  // namespace

Liveness::Liveness(const Socket& socket) : socket_(socket) {
  Set(socket_, IPPROTO_TCP, TCP_KEEPIDLE, kProbeSeconds);
  Set(socket_, IPPROTO_TCP, TCP_KEEPINTVL, kProbeSeconds);
  Set(socket_, IPPROTO_TCP, TCP_KEEPCNT, kProbesMax);
  Set(socket_, SOL_SOCKET, SO_KEEPALIVE, 1);
}

Liveness::~Liveness() { Set(socket_, SOL_SOCKET, SO_KEEPALIVE, 0); }

bool Liveness::InDoubt() const {
  tcp_info info{};
  socklen_t size = sizeof info;
  return ::getsockopt(socket_.fd(), IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
         info.tcpi_retransmits + info.tcpi_probes >= kUnansweredForDoubt;
}

}  // namespace lacuna::net
