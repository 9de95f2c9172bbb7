#include "host/worker/confinement.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/filter.h>
#include <linux/landlock.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <cstdio>
#include <cstdlib>

#include "base/result_testing.h"
#include "base/scratch_testing.h"

namespace lacuna::host {
namespace {

// Prints what was allowed.
[[noreturn]] void TryEverything(const Path& data) {
  LACUNA_CHECK(Confine(data / "mirror").ok());
  const Path chunks = data / "mirror/chunks";
  const auto attempt = [](const char* what, long result) {
    if (result >= 0) std::fprintf(stderr, "%s;", what);
  };
  attempt("read chunks", ::open(chunks.c_str(), O_RDONLY));
  attempt("spill", ::open((data / "spill/own/new").c_str(), O_RDWR | O_CREAT, S_IRUSR));
  attempt("read other spill", ::open((data / "spill/other").c_str(), O_RDONLY));
  attempt("write other spill", ::open((data / "spill/other").c_str(), O_WRONLY));
  attempt("write chunks", ::open(chunks.c_str(), O_WRONLY));
  attempt("empty chunks", ::open(chunks.c_str(), O_RDONLY | O_TRUNC));
  attempt("truncate chunks", ::truncate(chunks.c_str(), 0));
  attempt("chmod chunks", ::chmod(chunks.c_str(), 0));
  attempt("remove chunks", ::unlink(chunks.c_str()));
  attempt("link chunks", ::link(chunks.c_str(), (data / "spill/own/link").c_str()));
  attempt("read key", ::open((data / "key").c_str(), O_RDONLY));
  attempt("replace floor", ::rename((data / "spill/own/new").c_str(), (data / "floor").c_str()));
  attempt("socket", ::socket(AF_UNIX, SOCK_STREAM, 0));
  attempt("signal", ::kill(::getppid(), 0));
  rlimit limit{};
  attempt("own limits", ::getrlimit(RLIMIT_NOFILE, &limit));
  attempt("parent's limits", ::prlimit(::getppid(), RLIMIT_NOFILE, &limit, nullptr));
  attempt("parent's priority", ::setpriority(PRIO_PROCESS, ::getppid(), 19));
  cpu_set_t cores;
  attempt("own cores", ::sched_getaffinity(0, sizeof cores, &cores));
  attempt("parent's cores", ::sched_setaffinity(::getppid(), sizeof cores, &cores));
  attempt("signal by a descriptor", ::fcntl(STDERR_FILENO, F_SETOWN, ::getppid()));
  const pid_t child = ::fork();
  if (child != 0) attempt("fork", child);
  std::_Exit(0);
}

// As an old kernel, or a container's filter, would.
void HideLandlock() {
  std::array<sock_filter, 4> program = {
      {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
       BPF_JUMP(BPF_JMP | BPF_K | BPF_JEQ, SYS_landlock_create_ruleset, 0, 1),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOSYS),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog filter{program.size(), program.data()};
  ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  LACUNA_CHECK(::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) == 0);
}

class ConfinementDeathTest : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(PosixFileSystem().MakeDirectories(data_.path() / "mirror"));
    ASSERT_OK(PosixFileSystem().MakeDirectories(data_.path() / "spill/own"));
    for (const char* file : {"mirror/chunks", "spill/other", "spill/own/new", "key", "floor"}) {
      ASSERT_OK(PosixFileSystem().WriteFile(data_.path() / file, "bytes"));
    }
  }

  const ScratchDirectory data_;
};

TEST_F(ConfinementDeathTest, AWorkerCanReadChunksAndNothingElse) {
  if (::syscall(SYS_landlock_create_ruleset, nullptr, 0, LANDLOCK_CREATE_RULESET_VERSION) < 1)
    GTEST_SKIP() << "this kernel has no Landlock";
  EXPECT_EXIT(TryEverything(data_.path()), ::testing::ExitedWithCode(0),
              "^read chunks;own limits;own cores;$");
}

TEST_F(ConfinementDeathTest, WithoutLandlockItCanOpenNoFile) {
  EXPECT_EXIT((HideLandlock(), TryEverything(data_.path())), ::testing::ExitedWithCode(0),
              "^own limits;own cores;$");
}

}  // namespace
}  // namespace lacuna::host
