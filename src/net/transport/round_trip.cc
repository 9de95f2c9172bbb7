#include "net/transport/round_trip.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <cstdint>

namespace lacuna::net {

RoundTrips RoundTripsOf(const Socket& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (::getsockopt(socket.fd(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return {};
  if (info.tcpi_min_rtt == UINT32_MAX) return {};
  return {std::chrono::microseconds(info.tcpi_min_rtt), std::chrono::microseconds(info.tcpi_rtt)};
}

}  // namespace lacuna::net
