#include "host/worker/grant.h"

#include <poll.h>
#include <sys/resource.h>
#include <sys/time.h>

#include <algorithm>
#include <cerrno>
#include <csignal>

#include "base/resident_memory.h"

namespace lacuna::host {
namespace {

// Linux stores this limit and does not enforce it. An operator may have set its ceiling all the
// same, so it counts in large units, and a grant that reaches the ceiling is no limit.
constexpr auto kCarrier = RLIMIT_LOCKS;
constexpr uint64_t kUnitBytes = uint64_t{1} << 20;

uint64_t InUnits(uint64_t bytes) { return (bytes / kUnitBytes) + (bytes % kUnitBytes > 0 ? 1 : 0); }
// The kernel makes that one tick.
constexpr timeval kLookInterval{.tv_usec = 1000};
constexpr int kStandMilliseconds = 1;

bool IsPastGrant() {
  rlimit grant{};
  ::getrlimit(kCarrier, &grant);
  return grant.rlim_cur < grant.rlim_max && InUnits(OwnResidence().private_bytes) > grant.rlim_cur;
}

// The signal goes to a thread that is running, so each of those soon stands here.
void StandWhilePastGrant(int /*signal*/) {
  const int interrupted_errno = errno;
  while (IsPastGrant()) ::poll(nullptr, 0, kStandMilliseconds);
  errno = interrupted_errno;
}

}  // namespace

void SetGrant(pid_t worker, uint64_t bytes) {
  rlimit limit{};
  ::getrlimit(kCarrier, &limit);
  limit.rlim_cur = std::min<rlim_t>(InUnits(bytes), limit.rlim_max);
  ::prlimit(worker, kCarrier, &limit, nullptr);
}

void KeepWithinGrant() {
  struct sigaction action{};
  action.sa_handler = StandWhilePastGrant;
  action.sa_flags = SA_RESTART;
  ::sigaction(SIGPROF, &action, nullptr);
  const itimerval timer{.it_interval = kLookInterval, .it_value = kLookInterval};
  ::setitimer(ITIMER_PROF, &timer, nullptr);
}

void ExemptThreadFromGrant() {
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGPROF);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

}  // namespace lacuna::host
