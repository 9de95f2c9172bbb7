#include "cli/cluster/child.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <utility>

namespace lacuna::cli {
namespace {

std::vector<char*> PointersTo(const std::vector<std::string>& texts) {
  std::vector<char*> pointers;
  pointers.reserve(texts.size() + 1);
  for (const std::string& text : texts) pointers.push_back(const_cast<char*>(text.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

}  // namespace

Result<Child> Child::Start(const std::vector<std::string>& argv, const Path& log, Errors errors,
                           const ChildsOwn& own) {
  if (::access(argv[0].c_str(), X_OK) != 0) return SystemError(errno, "run", argv[0]);
  const std::vector<char*> arguments = PointersTo(argv);
  const auto variables = own.environment ? PointersTo(*own.environment) : std::vector<char*>();

  // Unlike fork, it runs no handlers. Those of the allocators would take hundreds of locks.
  const pid_t parent = ::getpid();
  const pid_t pid = ::_Fork();
  if (pid < 0) return SystemError(errno, "start", argv[0]);
  if (pid > 0) return Child(pid);
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != parent) ::_exit(EXIT_FAILURE);
  if (own.input) ::dup2(*own.input, STDIN_FILENO);
  const int output = ::open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND, S_IRUSR | S_IWUSR);
  ::dup2(output, STDOUT_FILENO);
  if (errors == Errors::kToLog) ::dup2(output, STDERR_FILENO);
  ::closefrom(STDERR_FILENO + 1);  // A daemon's sockets and locks must end when it closes them.
  ::execve(arguments[0], arguments.data(), own.environment ? variables.data() : environ);
  ::_exit(EXIT_FAILURE);
}

Child::Child(Child&& other) noexcept
    : pid_(other.pid_), running_(std::exchange(other.running_, false)), status_(other.status_) {}

void Child::Kill() {
  if (!std::exchange(running_, false)) return;
  ::kill(pid_, SIGKILL);
  ::waitpid(pid_, nullptr, 0);
}

bool Child::Running() {
  running_ = running_ && ::waitpid(pid_, &status_, WNOHANG) == 0;
  return running_;
}

void Child::Wait() {
  while (running_) running_ = ::waitpid(pid_, &status_, 0) < 0 && errno == EINTR;
}

void Child::AskToStop() {
  if (!Running()) return;
  ::kill(pid_, SIGTERM);
  ::kill(pid_, SIGCONT);
}

}  // namespace lacuna::cli
