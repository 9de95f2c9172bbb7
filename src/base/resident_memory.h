// How much memory processes hold, and how much they may.
#pragma once

#include <sys/types.h>

#include <cstdint>

namespace lacuna {

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
inline constexpr bool kSanitized = true;
#else
inline constexpr bool kSanitized = false;
#endif

// What the kernel counts as resident. It is all 0 without /proc, and under a sanitizer, whose own
// memory would be most of it.
struct Residence {
  uint64_t private_bytes = 0;  // including those that a fork has not yet copied
  uint64_t file_bytes = 0;     // mostly code, which processes share
};

// Thread-safe. A reading allocates nothing, and takes about a microsecond.
class MemoryGauge {
 public:
  explicit MemoryGauge(pid_t pid);
  MemoryGauge(const MemoryGauge&) = delete;
  MemoryGauge& operator=(const MemoryGauge&) = delete;
  ~MemoryGauge();

  Residence Read() const;

 private:
  int statm_;
};

// It opens a file at its first call, so a process that has called it must not fork.
Residence OwnResidence();

// A parent tells a child how many private bytes it may hold. They travel as RLIMIT_RSS, which Linux
// stores and does not enforce.
void SetAllowance(pid_t child, uint64_t bytes);
uint64_t OwnAllowance();

}  // namespace lacuna
