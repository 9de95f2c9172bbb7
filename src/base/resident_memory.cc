#include "base/resident_memory.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>

namespace lacuna {

uint64_t ResidentBytes() {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  return 0;
#endif
  static const int statm = ::open("/proc/self/statm", O_RDONLY | O_CLOEXEC);
  std::array<char, 64> text{};
  if (::pread(statm, text.data(), text.size(), 0) <= 0) return 0;
  // The line starts with the pages that are mapped, and then those that are resident.
  const char* space = std::ranges::find(text, ' ');
  uint64_t pages = 0;
  if (space != text.end()) std::from_chars(space + 1, text.end(), pages);
  return pages * ::sysconf(_SC_PAGESIZE);
}

}  // namespace lacuna
