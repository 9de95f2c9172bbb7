#include "cli/publisher/decoder_process.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstdlib>

#include "base/handed_files.h"
#include "base/resident_memory.h"
#include "cli/cluster/child.h"
#include "host/pool/handed_file.h"
#include "host/worker/confinement.h"
#include "host/worker/daemon.h"
#include "publish/merge/decoder.h"
#include "query/inspect/blooms.h"
#include "query/inspect/evaluator.h"
#include "query/inspect/inspect.h"
#include "query/inspect/reader.h"
#include "query/inspect/rewrite.h"

namespace lacuna::cli {
namespace {

using host::WorkerLink;

// Only what decides how the program is loaded and checked.
std::vector<std::string> HarmlessEnvironment() {
  std::vector<std::string> kept;
  for (const char* name : {"LD_LIBRARY_PATH", "TZDIR", "ASAN_OPTIONS", "LSAN_OPTIONS",
                           "TSAN_OPTIONS", "UBSAN_OPTIONS"}) {
    if (const char* value = std::getenv(name)) kept.push_back(std::format("{}={}", name, value));
  }
  return kept;
}

void HandFiles(WorkerLink link, const Path& scratch) {
  while (const std::optional<host::Message> call = link.Receive(0)) {
    const Path path = scratch / std::to_string(call->tag);
    ByteWriter reply;
    host::WriteStatus(host::HandFile(path, link, call->tag), reply);
    std::ignore = PosixFileSystem().Remove(path);
    reply.Raw(path.native());
    link.Send(host::Kind::kReply, call->tag, reply.view());
  }
}

// Libraries start threads as they load, which Confine would not reach. So it goes on in a copy of
// this process that has only the calling thread, and this one just makes files for that.
Result<net::Socket> LeaveOtherThreadsBehind(const Path& scratch) {
  LACUNA_ASSIGN(auto ends, WorkerLink::MakePair());
  const pid_t parent = ::getpid();
  const pid_t child = ::fork();
  if (child < 0) return SystemError(errno, "start", "a decoder");
  if (int status = -1; child > 0) {
    ends.second = {};
    HandFiles(WorkerLink(std::move(ends.first)), scratch);
    while (::waitpid(child, &status, 0) < 0 && errno == EINTR) {
    }
    std::_Exit(status == 0 ? EXIT_SUCCESS : EXIT_FAILURE);
  }
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != parent) std::_Exit(EXIT_FAILURE);
  return std::move(ends.second);
}

Status Decode(const Path& scratch) {
  LACUNA_ASSIGN(const auto exchange, PosixFileSystem().Open("/proc/self/fd/0", OpenMode::kWrite));
  query::InputParquet::Context();  // The engine reads the machine's limits as it starts.
  host::LoadTimeZones();
  host::DieFirstWithoutMemory();
  // A sanitizer's report needs the program's files.
  if (!kSanitized) {
    LACUNA_ASSIGN(net::Socket socket, LeaveOtherThreadsBehind(scratch));
    const auto link = std::make_shared<WorkerLink>(std::move(socket));
    const auto line = std::make_shared<host::DaemonLine>(*link);
    SetTemporarySource(
        [link, line, parent = line->BeginJob()]() mutable { return parent.AskForFile(); });
    LACUNA_TRY(host::Confine());
  }
  ::prctl(PR_SET_NAME, "lacuna-decoder");
  return publish::DecodeMerge(*exchange, query::RewriteFile,
                              {.inspect = query::InspectFile,
                               .make_blooms = query::MakeBlooms,
                               .evaluator = query::MakeEvaluator(/*memory_bytes_max=*/0, scratch),
                               .temp_dir = scratch});
}

}  // namespace

Status DecodeInChild(int exchange, const Path& scratch) {
  LACUNA_ASSIGN(Child child,
                Child::Start({kThisProgram, std::string(kDecoderFlag), scratch}, "/dev/null",
                             Child::Errors::kShared, {exchange, HarmlessEnvironment()}));
  child.Wait();
  if (child.succeeded()) return {};
  return Fail(Code::kIo, Reason::kEngineCrashed,
              "the process that decodes the files ended early, so they stay as they are");
}

void RunDecoder(const Path& scratch) {
  const Status decoded = Decode(scratch);
  if (!decoded) spdlog::error("a merge's decoder failed: {}", decoded.error().message);
  std::_Exit(decoded ? EXIT_SUCCESS : EXIT_FAILURE);
}

}  // namespace lacuna::cli
