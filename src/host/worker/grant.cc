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

// Linux stores this limit and does not enforce it.
constexpr auto kCarrier = RLIMIT_LOCKS;
// The kernel makes that one tick.
constexpr timeval kLookInterval{.tv_usec = 1000};
constexpr int kStandMilliseconds = 1;

bool IsPastGrant() {
  rlimit grant{.rlim_cur = RLIM_INFINITY};
  ::getrlimit(kCarrier, &grant);
  return OwnResidence().private_bytes > grant.rlim_cur;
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
  limit.rlim_cur = std::min<rlim_t>(bytes, limit.rlim_max);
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
