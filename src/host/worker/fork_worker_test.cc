#include "host/worker/fork_worker.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <pthread.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <utility>

namespace lacuna::host {
namespace {

// Stops its worker as early as a daemon can, gives the worker's id to `witness`, and dies.
[[noreturn]] void StopWorkerAndDie(WorkerLink& witness) {
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  auto ends = WorkerLink::MakePair().value();
  const pid_t forker = ::fork();
  if (forker == 0) {
    ends.first = {};
    // As on a busy machine, the worker is slow to start.
    ::pthread_atfork(nullptr, nullptr, [] { ::usleep(200'000); });
    ForkWorker(std::move(ends.second), [](WorkerLink& link) { link.Receive(); });
  }
  WorkerLink link(std::move(ends.first));
  const auto worker = static_cast<pid_t>(link.Receive().value_or(Message()).tag);
  if (worker == 0) std::_Exit(EXIT_FAILURE);
  ::waitpid(forker, nullptr, 0);
  ::kill(worker, SIGSTOP);
  ::waitpid(worker, nullptr, WUNTRACED);
  witness.Send(Kind::kHello, worker, "");
  std::_Exit(EXIT_SUCCESS);
}

TEST(ForkWorkerTest, WorkerThatIsStoppedAtOnceEndsWithItsDaemon) {
  auto ends = WorkerLink::MakePair().value();
  const pid_t daemon = ::fork();
  if (daemon == 0) {
    ::setsid();  // Or the kernel itself might wake the worker, as that of an orphaned job.
    WorkerLink witness(std::move(ends.second));
    StopWorkerAndDie(witness);
  }
  ends.second = {};
  WorkerLink witness(std::move(ends.first));
  const auto worker = static_cast<pid_t>(witness.Receive().value_or(Message()).tag);
  ::waitpid(daemon, nullptr, 0);
  ASSERT_NE(worker, 0);

  // The worker is the last to have the other end open.
  pollfd closed{.fd = witness.fd(), .events = POLLRDHUP};
  if (::poll(&closed, 1, 30'000) != 1) {
    ::kill(worker, SIGKILL);
    ADD_FAILURE() << "the worker still stands still";
  }
}

}  // namespace
}  // namespace lacuna::host
