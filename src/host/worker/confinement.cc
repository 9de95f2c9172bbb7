#include "host/worker/confinement.h"

#include <fcntl.h>
#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/landlock.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <fstream>
#include <vector>

namespace lacuna::host {
namespace {

#ifdef __aarch64__
constexpr uint32_t kArchitecture = AUDIT_ARCH_AARCH64;
#else
constexpr uint32_t kArchitecture = AUDIT_ARCH_X86_64;
#endif

// All that the first Landlock can forbid. AllowedCalls() has none of those that it leaves out.
constexpr uint64_t kFileRights = (LANDLOCK_ACCESS_FS_MAKE_SYM << 1U) - 1;

// What a worker needs, whatever the arguments.
std::vector<uint32_t> AllowedCalls() {
  return {// Open descriptors, the most frequent calls first.
          SYS_futex, SYS_pread64, SYS_read, SYS_write, SYS_recvfrom, SYS_recvmsg, SYS_sendto,
          SYS_sendmsg, SYS_ppoll, SYS_pwrite64, SYS_readv, SYS_writev, SYS_lseek, SYS_close,
          SYS_shutdown, SYS_fstat, SYS_fsync, SYS_fdatasync, SYS_ftruncate, SYS_fallocate,
          SYS_getdents64, SYS_dup,
          // Facts about paths.
          SYS_newfstatat, SYS_statx, SYS_statfs, SYS_faccessat, SYS_readlinkat, SYS_getcwd,
          // Its own memory.
          SYS_madvise, SYS_mmap, SYS_munmap, SYS_mremap, SYS_mprotect, SYS_brk,
          // Its own threads and signals.
          SYS_sched_yield, SYS_sched_getaffinity, SYS_getcpu, SYS_set_robust_list, SYS_rseq,
          SYS_rt_sigaction, SYS_rt_sigprocmask, SYS_rt_sigreturn, SYS_sigaltstack,
          SYS_restart_syscall, SYS_exit, SYS_exit_group,
          // Facts.
          SYS_clock_gettime, SYS_clock_nanosleep, SYS_nanosleep, SYS_gettimeofday, SYS_getrandom,
          SYS_getpid, SYS_getppid, SYS_gettid, SYS_getuid, SYS_geteuid, SYS_getrusage, SYS_sysinfo,
          SYS_uname,
#ifdef __x86_64__
          SYS_poll, SYS_stat, SYS_lstat, SYS_access, SYS_readlink, SYS_time
#endif
  };
}

// A call that is allowed if these bits of one argument have this value.
struct Proviso {
  uint32_t call = 0;
  size_t argument = 0;
  uint32_t value = 0;
  uint32_t bits = UINT32_MAX;
};

std::vector<Proviso> Provisos() {
  return {// Not F_SETOWN, with which a descriptor signals any process.
          {SYS_fcntl, 1, F_GETFD},
          {SYS_fcntl, 1, F_SETFD},
          {SYS_fcntl, 1, F_GETFL},
          {SYS_fcntl, 1, F_SETFL},
          // The engine locks a file that it writes.
          {SYS_fcntl, 1, F_SETLK},
          {SYS_clone, 0, CLONE_THREAD, CLONE_THREAD},
          {SYS_prctl, 0, PR_SET_NAME},
          {SYS_prlimit64, 0, 0},
          // abort() signals the process itself.
          {SYS_tgkill, 0, static_cast<uint32_t>(::getpid())}};
}

sock_filter Load(size_t offset) {
  return BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<uint32_t>(offset));
}
sock_filter Return(uint32_t action) { return BPF_STMT(BPF_RET | BPF_K, action); }
// Skips `otherwise` instructions unless the loaded word has that value.
sock_filter If(uint32_t value, uint8_t otherwise = 1) {
  return BPF_JUMP(BPF_JMP | BPF_K | BPF_JEQ, value, 0, otherwise);
}
sock_filter Unless(uint32_t value) { return BPF_JUMP(BPF_JMP | BPF_K | BPF_JEQ, value, 1, 0); }
sock_filter LoadArgument(size_t index) {
  return Load(offsetof(seccomp_data, args) + (index * sizeof(uint64_t)));
}

Status ForbidCalls(bool may_read) {
  const sock_filter load_call = Load(offsetof(seccomp_data, nr));
  const sock_filter allow = Return(SECCOMP_RET_ALLOW);
  // To the C library, ENOSYS means that it should use an older call, such as clone for clone3.
  const sock_filter refuse = Return(SECCOMP_RET_ERRNO | ENOSYS);
  std::vector<sock_filter> program = {Load(offsetof(seccomp_data, arch)), Unless(kArchitecture),
                                      refuse, load_call};
  for (const uint32_t call : AllowedCalls()) program.insert(program.end(), {If(call), allow});
  std::vector<Proviso> provisos = Provisos();
  // O_TRUNC empties even a file that is opened for reading.
  if (may_read) provisos.push_back({SYS_openat, 2, O_RDONLY, O_ACCMODE | O_TRUNC});
  for (const Proviso& proviso : provisos) {
    program.insert(program.end(),
                   {load_call, If(proviso.call, 4), LoadArgument(proviso.argument),
                    BPF_STMT(BPF_ALU | BPF_AND | BPF_K, proviso.bits), If(proviso.value), allow});
  }
  program.push_back(refuse);
  const sock_fprog filter{static_cast<uint16_t>(program.size()), program.data()};
  // Without the flag, kernels before 5.16 would also turn off speculation, which slows all code.
  if (::syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_SPEC_ALLOW, &filter) ==
      0) {
    return {};
  }
  return SystemError(errno, "limit", "a worker's system calls");
}

Status Allow(int rules, const Path& folder, uint64_t rights) {
  const landlock_path_beneath_attr rule{rights, ::open(folder.c_str(), O_PATH | O_CLOEXEC)};
  // A folder that has been deleted needs no rule. The daemon then does the worker's reads.
  if (rule.parent_fd < 0) return {};
  Status status;
  if (::syscall(SYS_landlock_add_rule, rules, LANDLOCK_RULE_PATH_BENEATH, &rule, 0) != 0) {
    status = SystemError(errno, "let a worker use", folder);
  }
  ::close(rule.parent_fd);
  return status;
}

bool HasLandlock() {
  return ::syscall(SYS_landlock_create_ruleset, nullptr, 0, LANDLOCK_CREATE_RULESET_VERSION) > 0;
}

Status ForbidFiles(const Path& readable) {
  const landlock_ruleset_attr handled{.handled_access_fs = kFileRights};
  const auto rules =
      static_cast<int>(::syscall(SYS_landlock_create_ruleset, &handled, sizeof handled, 0));
  if (rules < 0) return SystemError(errno, "limit", "a worker's files");
  Status status = Allow(rules, readable, LANDLOCK_ACCESS_FS_READ_FILE);
  if (status.ok() && ::syscall(SYS_landlock_restrict_self, rules, 0) != 0) {
    status = SystemError(errno, "limit", "a worker's files");
  }
  ::close(rules);
  return status;
}

}  // namespace

void LoadTimeZones() {
  try {
    std::chrono::get_tzdb();
  } catch (const std::runtime_error& error) {
    spdlog::warn("there is no time zone database: {}", error.what());
  }
}

void DieFirstWithoutMemory() { std::ofstream("/proc/self/oom_score_adj") << 1000; }

Status Confine(const Path& readable) {
  ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  const bool may_read = !readable.empty() && HasLandlock();
  if (may_read) LACUNA_TRY(ForbidFiles(readable));
  return ForbidCalls(may_read);
}

}  // namespace lacuna::host
