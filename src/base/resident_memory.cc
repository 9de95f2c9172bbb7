#include "base/resident_memory.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <string>

namespace lacuna {

MemoryGauge::MemoryGauge(pid_t pid)
    : statm_(::open(("/proc/" + std::to_string(pid) + "/statm").c_str(), O_RDONLY | O_CLOEXEC)) {}

MemoryGauge::~MemoryGauge() {
  if (statm_ >= 0) ::close(statm_);
}

Residence MemoryGauge::Read() const {
  std::array<char, 128> text{};
  if (kSanitized || ::pread(statm_, text.data(), text.size() - 1, 0) <= 0) return {};
  // The pages that are mapped, those that are resident, and those of them that are of files.
  std::array<uint64_t, 3> pages{};
  const char* next = text.data();
  for (uint64_t& count : pages) next = std::from_chars(next, &text.back(), count).ptr + 1;
  const auto page_bytes = static_cast<uint64_t>(::sysconf(_SC_PAGESIZE));
  return {(pages[1] - std::min(pages[1], pages[2])) * page_bytes, pages[2] * page_bytes};
}

Residence OwnResidence() {
  static const auto* const gauge = new MemoryGauge(::getpid());  // NOLINT(*-owning-memory)
  return gauge->Read();
}

void SetAllowance(pid_t child, uint64_t bytes) {
  rlimit limit{};
  ::getrlimit(RLIMIT_RSS, &limit);
  limit.rlim_cur = std::min<rlim_t>(bytes, limit.rlim_max);
  ::prlimit(child, RLIMIT_RSS, &limit, nullptr);
}

uint64_t OwnAllowance() {
  rlimit limit{.rlim_cur = RLIM_INFINITY};
  ::getrlimit(RLIMIT_RSS, &limit);
  return limit.rlim_cur;
}

}  // namespace lacuna
