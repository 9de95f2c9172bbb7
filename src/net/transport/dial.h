// Opening a TCP connection without blocking the executor.
#pragma once

#include <stop_token>

#include "base/clock.h"
#include "base/result.h"
#include "net/address.h"
#include "net/transport/socket.h"
#include "net/transport/task.h"

namespace lacuna::net {

// Whether they have the same port, and resolve to a common IP address.
Task<bool> AreTheSame(Address one, Address other, Deadline deadline, std::stop_token stop);

// Tries each address that the name has. The deadline holds even if the name service hangs.
Task<Result<Socket>> Dial(Address address, Deadline deadline, std::stop_token stop);

}  // namespace lacuna::net
