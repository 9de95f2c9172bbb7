// Threads that a daemon secures for the executor before it serves.
#pragma once

#include <cstddef>

namespace lacuna {

// The executor keeps so many from now on, even idle. False if the system does not give them, and
// then jobs that wait for each other could wait for ever.
[[nodiscard]] bool ReserveThreads(size_t count);

}  // namespace lacuna
