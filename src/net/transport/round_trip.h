// How far away the other end of a TCP connection is, by the kernel's own measure.
#pragma once

#include "base/clock.h"
#include "net/transport/socket.h"

namespace lacuna::net {

// Both are zero if the socket has none.
struct RoundTrips {
  Duration least{};   // Of the last few minutes, which leaves out the time spent in queues.
  Duration recent{};  // A moving average, over what this end has sent.
};

RoundTrips RoundTripsOf(const Socket& socket);
inline Duration LeastRoundTrip(const Socket& socket) { return RoundTripsOf(socket).least; }

}  // namespace lacuna::net
