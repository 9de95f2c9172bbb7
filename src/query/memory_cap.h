// Holds the whole process under a cap, by failing the queries that would take it past.
//
// DuckDB's own limit covers only its buffer pool. It leaves out what its allocator has been given
// back and keeps, the vectors and strings that expressions make, and the standard containers in
// aggregates such as median and mode. This goes by resident memory, which leaves out nothing.
#pragma once

#include <chrono>
#include <cstdint>

#include "query/duck.h"

namespace lacuna::query {

// Sets the process's one cap, and makes `config`'s database heed it. Near the cap, an allocation by
// DuckDB returns all freed memory to the system and makes the pool spill sooner. It throws if there
// is still no room. Call it once the pool's options are set, while no other thread uses DuckDB.
void CapProcessMemory(uint64_t cap_bytes, duck::DBConfig& config);

// For growth by many small objects, where DuckDB would not survive an exception. For one thread.
class MemoryWatch {
 public:
  MemoryWatch() = default;
  MemoryWatch(const MemoryWatch&) = delete;
  MemoryWatch& operator=(const MemoryWatch&) = delete;
  // Gives the pool its full size back. A query that is still near the cap takes it again.
  ~MemoryWatch();

  // Throws duck::OutOfMemoryException if the process is at its cap. Cheap: it looks only every few
  // milliseconds, so never during a short query.
  void Check();

 private:
  std::chrono::steady_clock::time_point last_look_ = std::chrono::steady_clock::now();
};

}  // namespace lacuna::query
