#include "base/parallel.h"

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <mutex>

#include "base/control_group.h"
#include "base/executor.h"

namespace lacuna {

size_t CoreCount() {
  cpu_set_t cores;
  LACUNA_CHECK(::sched_getaffinity(0, sizeof cores, &cores) == 0);
  static const std::optional<size_t> quota = ReadGroupLimits().cores;
  return std::min<size_t>(CPU_COUNT(&cores), quota.value_or(SIZE_MAX));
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
    // Those that have not found a thread by the end are not waited for.
    std::deque<BackgroundJob> helpers;
    for (size_t i = 1; i < std::min(count, threads_max); ++i) {
      helpers.emplace_back([&work](const std::stop_token&) { work(); });
    }
    work();
  }
  return outcome;
}

}  // namespace lacuna
