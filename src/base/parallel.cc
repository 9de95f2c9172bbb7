#include "base/parallel.h"

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <thread>
#include <vector>

namespace lacuna {

size_t CoreCount() {
  cpu_set_t cores;
  LACUNA_CHECK(::sched_getaffinity(0, sizeof cores, &cores) == 0);
  return CPU_COUNT(&cores);
}

Status ParallelFor(size_t count, size_t threads_max, const std::function<Status(size_t)>& task) {
  std::atomic<size_t> next = 0;
  std::once_flag failed;
  Status outcome;
  const auto work = [&] {
    for (size_t index = next++; index < count; index = next++) {
      if (Status status = task(index); !status.ok()) {
        next = count;
        std::call_once(failed, [&] { outcome = std::move(status); });
      }
    }
  };
  {
    std::vector<std::jthread> threads;
    for (size_t i = 1; i < std::min(count, threads_max); ++i) threads.emplace_back(work);
    work();
  }
  return outcome;
}

}  // namespace lacuna
