#include "host/worker/fork_worker.h"

#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <utility>

namespace lacuna::host {

void ForkWorker(net::Socket socket, const WorkerSettings& settings,
                const std::function<void(WorkerLink&, uint64_t)>& work) {
  std::signal(SIGCHLD, SIG_DFL);
  if (::fork() == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGCONT);
    WorkerLink link(std::move(socket));
    const std::optional<Message> desk = link.Receive();
    if (!desk) std::_Exit(EXIT_SUCCESS);
    std::error_code ignored;  // On a full disk it can still run queries that don't spill.
    std::filesystem::create_directories(settings.FolderOf(desk->tag), ignored);
    if (link.Send(Kind::kHello, ::getpid(), "")) work(link, desk->tag);
  }
  std::_Exit(EXIT_SUCCESS);
}

}  // namespace lacuna::host
