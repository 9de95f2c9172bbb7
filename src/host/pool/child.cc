#include "host/pool/child.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <chrono>
#include <csignal>
#include <cstring>
#include <thread>
#include <utility>
#include <vector>

namespace lacuna::host {
namespace {

constexpr int kHelloMillisecondsMax = 60'000;
constexpr int kStartsMax = 3;

// Only what the libraries need. The rest may hold secrets.
std::vector<char*> WorkersEnvironment() {
  // Otherwise Arrow starts a thread as it loads, and the template must have only one when it forks.
  static std::string no_thread = "JE_ARROW_MALLOC_CONF=background_thread:false";
  // The engine makes and frees many small objects at a time, and a result's buffers come and go.
  static std::string heap =
      "GLIBC_TUNABLES=glibc.malloc.tcache_count=64:glibc.malloc.mxfast=0:"
      "glibc.malloc.mmap_threshold=4194304:glibc.malloc.trim_threshold=16777216";
  std::vector<char*> kept = {no_thread.data(), heap.data()};
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view name = std::string_view(*entry).substr(0, std::strcspn(*entry, "="));
    if (name == "LD_LIBRARY_PATH" || name == "LACUNA_LOG" || name == "ARROW_DEFAULT_MEMORY_POOL" ||
        name.ends_with("SAN_OPTIONS")) {
      kept.push_back(*entry);
    }
  }
  kept.push_back(nullptr);
  return kept;
}

Result<pid_t> Spawn(const net::Socket& link) {
  posix_spawn_file_actions_t files;
  ::posix_spawn_file_actions_init(&files);
  ::posix_spawn_file_actions_adddup2(&files, link.fd(), kTemplateLinkFd);
  ::posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  // In a group of their own, workers don't get the Ctrl-C that is meant for the daemon.
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK);
  // The daemon's own program, even if an upgrade has replaced the file.
  const char* const program = "/proc/self/exe";
  std::string name = "lacuna-core";
  std::string flag(kTemplateFlag);
  const std::array<char*, 3> arguments = {name.data(), flag.data(), nullptr};
  pid_t pid = 0;
  const int error = ::posix_spawn(&pid, program, &files, &attributes, arguments.data(),
                                  WorkersEnvironment().data());
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&files);
  if (error != 0) return SystemError(error, "run", program);
  return pid;
}

bool IsReadable(const WorkerLink& link, int milliseconds) {
  pollfd wanted{.fd = link.fd(), .events = POLLIN};
  return ::poll(&wanted, 1, milliseconds) == 1;
}

Result<pid_t> AwaitHello(WorkerLink& link) {
  const std::optional<Message> hello =
      IsReadable(link, kHelloMillisecondsMax) ? link.Receive(0) : std::nullopt;
  if (hello && hello->kind == Kind::kHello) return static_cast<pid_t>(hello->tag);
  return Fail(Code::kIo, Reason::kNoWorker, "the new process ended or hung as it started");
}

siginfo_t Await(pid_t pid, int options) {
  siginfo_t end{};
  // For its first moment, a worker is still its forker's child.
  while (::waitid(P_PID, pid, &end, WEXITED | options) != 0 && ::kill(pid, 0) == 0) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return end;
}

}  // namespace

Child::~Child() {
  Kill();
  Await(pid_, 0);
}

void Child::Kill() const { ::kill(pid_, SIGKILL); }

void Child::Hold(bool held) const { ::kill(pid_, held ? SIGSTOP : SIGCONT); }

bool Child::HasEnded() const { return IsReadable(*link_, 0); }

bool Child::IsGone() const {
  siginfo_t end{};
  return ::waitid(P_PID, pid_, &end, WEXITED | WNOHANG | WNOWAIT) == 0 && end.si_pid != 0;
}

int Child::AwaitEnd() const {
  Kill();
  const siginfo_t end = Await(pid_, WNOWAIT);
  return end.si_code == CLD_EXITED ? 0 : end.si_status;
}

Spawner::Spawner(const WorkerSettings& settings) : settings_(settings.Encode()) {
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  // If it were ignored, as a parent may have left it, the id of a dead child could be reused.
  std::signal(SIGCHLD, SIG_DFL);
}

Result<std::shared_ptr<Child>> Spawner::Template() {
  const MutexLock starting(start_mutex_);
  if (template_ && !template_->HasEnded()) return template_;
  template_.reset();
  LACUNA_ASSIGN(auto ends, WorkerLink::MakePair());
  LACUNA_ASSIGN(const pid_t pid, Spawn(std::exchange(ends.second, {})));
  auto started = std::make_shared<Child>(pid, std::make_unique<WorkerLink>(std::move(ends.first)));
  started->link().Send(Kind::kSettings, 0, settings_);
  LACUNA_TRY(AwaitHello(started->link()));
  const MutexLock lock(mutex_);
  residence_ = started->residence();
  return template_ = std::move(started);
}

Result<std::unique_ptr<Child>> Spawner::Fork() {
  LACUNA_ASSIGN(const std::shared_ptr<Child> parent, Template());
  LACUNA_ASSIGN(auto ends, WorkerLink::MakePair());
  parent->link().SendSockets({&ends.second, 1});
  ends.second = {};
  auto link = std::make_unique<WorkerLink>(std::move(ends.first));
  const Result<pid_t> pid = AwaitHello(*link);
  if (pid.ok()) return std::make_unique<Child>(*pid, std::move(link));
  parent->AwaitEnd();
  return pid.error();
}

Result<std::unique_ptr<Child>> Spawner::StartWorker() {
  for (int starts = 1;; ++starts) {
    Result<std::unique_ptr<Child>> worker = Fork();
    if (worker.ok()) return worker;
    if (starts < kStartsMax) continue;
    return Fail(Code::kMissing, Reason::kNoWorker,
                "the host can't start a process to run SQL ({}); see its log, and its limits on "
                "processes and open files",
                worker.error().message);
  }
}

Residence Spawner::template_residence() const {
  const MutexLock lock(mutex_);
  return residence_;
}

}  // namespace lacuna::host
