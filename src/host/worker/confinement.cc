#include "host/worker/confinement.h"

#include <fcntl.h>
#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/landlock.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace lacuna::host {
namespace {

#ifdef __aarch64__
constexpr uint32_t kArchitecture = AUDIT_ARCH_AARCH64;
#else
constexpr uint32_t kArchitecture = AUDIT_ARCH_X86_64;
#endif

// All that the first Landlock can forbid. Calls that it leaves out are in ForbiddenCalls().
constexpr uint64_t kFileRights = (LANDLOCK_ACCESS_FS_MAKE_SYM << 1U) - 1;
constexpr uint64_t kScratchRights = LANDLOCK_ACCESS_FS_READ_FILE | LANDLOCK_ACCESS_FS_WRITE_FILE |
                                    LANDLOCK_ACCESS_FS_READ_DIR | LANDLOCK_ACCESS_FS_REMOVE_DIR |
                                    LANDLOCK_ACCESS_FS_REMOVE_FILE | LANDLOCK_ACCESS_FS_MAKE_DIR |
                                    LANDLOCK_ACCESS_FS_MAKE_REG;
// Later calls, such as fchmodat2 and openat2, are unknown here and so answer as an old kernel's.
constexpr uint32_t kLastKnownCall = SYS_clone3;

std::vector<uint32_t> ForbiddenCalls() {
  return {
      // The network, and the daemon's own socket.
      SYS_socket,
      SYS_socketpair,
      SYS_connect,
      SYS_io_uring_setup,
      // Other processes.
      SYS_execve,
      SYS_execveat,
      SYS_ptrace,
      SYS_process_vm_readv,
      SYS_process_vm_writev,
      SYS_kill,
      SYS_tkill,
      SYS_rt_sigqueueinfo,
      SYS_rt_tgsigqueueinfo,
      SYS_pidfd_open,
      SYS_pidfd_send_signal,
      // Changes to files that need no open for writing.
      SYS_truncate,
      SYS_fchmod,
      SYS_fchmodat,
      SYS_fchown,
      SYS_fchownat,
      SYS_utimensat,
      SYS_setxattr,
      SYS_lsetxattr,
      SYS_fsetxattr,
      SYS_removexattr,
      SYS_lremovexattr,
      SYS_fremovexattr,
#ifdef __x86_64__
      SYS_open,
      SYS_chmod,
      SYS_chown,
      SYS_lchown,
      SYS_utime,
      SYS_utimes,
      SYS_futimesat,
#endif
  };
}

sock_filter Load(size_t offset) {
  return BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<uint32_t>(offset));
}
sock_filter Return(uint32_t action) { return BPF_STMT(BPF_RET | BPF_K, action); }
sock_filter Refuse(int error) { return Return(SECCOMP_RET_ERRNO | static_cast<uint32_t>(error)); }
// Skips `otherwise` instructions unless the loaded word passes the test.
sock_filter If(uint16_t test, uint32_t value, uint8_t otherwise = 1) {
  return BPF_JUMP(static_cast<uint16_t>(BPF_JMP | BPF_K | test), value, 0, otherwise);
}
sock_filter Unless(uint32_t value) { return BPF_JUMP(BPF_JMP | BPF_K | BPF_JEQ, value, 1, 0); }
sock_filter LoadArgument(size_t index) {
  return Load(offsetof(seccomp_data, args) + (index * sizeof(uint64_t)));
}

Status ForbidCalls() {
  std::vector<sock_filter> program = {
      Load(offsetof(seccomp_data, arch)), Unless(kArchitecture),       Refuse(ENOSYS),
      Load(offsetof(seccomp_data, nr)),   If(BPF_JGT, kLastKnownCall), Refuse(ENOSYS)};
  for (const uint32_t call : ForbiddenCalls()) {
    program.insert(program.end(), {If(BPF_JEQ, call), Refuse(EPERM)});
  }
  // abort() signals the process itself.
  program.insert(program.end(), {If(BPF_JEQ, SYS_tgkill, 4), LoadArgument(0), Unless(::getpid()),
                                 Refuse(EPERM), Return(SECCOMP_RET_ALLOW)});
  // O_TRUNC empties even a file that is opened for reading.
  program.insert(program.end(),
                 {If(BPF_JEQ, SYS_openat, 4), LoadArgument(2),
                  BPF_STMT(BPF_ALU | BPF_AND | BPF_K, O_TRUNC | O_ACCMODE),
                  If(BPF_JEQ, O_TRUNC | O_RDONLY), Refuse(EPERM), Return(SECCOMP_RET_ALLOW)});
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

Status ForbidFiles(const Path& readable, const Path& writable) {
  const landlock_ruleset_attr handled{.handled_access_fs = kFileRights};
  const auto rules =
      static_cast<int>(::syscall(SYS_landlock_create_ruleset, &handled, sizeof handled, 0));
  if (rules < 0) return SystemError(errno, "limit", "a worker's files");
  Status status = Allow(rules, readable, LANDLOCK_ACCESS_FS_READ_FILE);
  if (status.ok()) status = Allow(rules, writable, kScratchRights);
  if (status.ok() && ::syscall(SYS_landlock_restrict_self, rules, 0) != 0) {
    status = SystemError(errno, "limit", "a worker's files");
  }
  ::close(rules);
  return status;
}

}  // namespace

bool CanConfineFiles() {
  return ::syscall(SYS_landlock_create_ruleset, nullptr, 0, LANDLOCK_CREATE_RULESET_VERSION) > 0;
}

Status Confine(const Path& readable, const Path& writable) {
  ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  if (CanConfineFiles()) LACUNA_TRY(ForbidFiles(readable, writable));
  return ForbidCalls();
}

}  // namespace lacuna::host
