#include "cli/client/last_word.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <csignal>

#include "base/file.h"

namespace lacuna::cli {
namespace {

std::atomic<pid_t> waiter = 0;

// After a fork, so it makes only system calls. Standard input ends when the parent does.
[[noreturn]] void WaitAndWrite(std::string_view text) {
  for (const int signal : {SIGHUP, SIGINT, SIGQUIT, SIGTERM}) std::signal(signal, SIG_IGN);
  char byte = 0;
  while (::read(STDIN_FILENO, &byte, 1) < 0 && errno == EINTR) continue;
  while (!text.empty()) {
    const ssize_t written = ::write(STDOUT_FILENO, text.data(), text.size());
    if (written < 0 && errno != EAGAIN && errno != EINTR) break;
    pollfd output{.fd = STDOUT_FILENO, .events = POLLOUT};
    if (written < 0) ::poll(&output, 1, -1);
    if (written > 0) text.remove_prefix(written);
  }
  ::_exit(0);
}

}  // namespace

Status LeaveLastWord(std::string_view text) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return SystemError(errno, "watch", "standard output");
  const pid_t child = ::fork();
  if (child < 0) return SystemError(errno, "watch", "standard output");
  if (child == 0) {
    ::dup2(ends[0], STDIN_FILENO);
    ::close(ends[1]);
    // The host cancels a query when its socket closes, which this process must not delay.
    ::syscall(SYS_close_range, STDERR_FILENO, ~0U, 0);
    WaitAndWrite(text);
  }
  ::close(ends[0]);
  // So that it outlasts a kill of the command's whole group.
  ::setpgid(child, child);
  waiter = child;
  return {};
}

void DismissLastWord() {
  const pid_t child = waiter.exchange(0);
  if (child == 0) return;
  ::kill(child, SIGKILL);
  ::waitpid(child, nullptr, 0);
}

}  // namespace lacuna::cli
