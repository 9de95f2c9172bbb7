// Whether the other end of a TCP connection still acknowledges anything, by the kernel's account.
#pragma once

#include "net/transport/socket.h"

namespace lacuna::net {

// While it exists, the kernel probes the connection each second that it is idle.
class Liveness {
 public:
  explicit Liveness(const Socket& socket);
  Liveness(const Liveness&) = delete;
  Liveness& operator=(const Liveness&) = delete;
  ~Liveness();

  // The last two probes, or repeats of a packet, have had no answer. A machine whose program is
  // only slow or stopped still answers.
  bool InDoubt() const;

 private:
  const Socket& socket_;
};

}  // namespace lacuna::net
