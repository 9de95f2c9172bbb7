#include "cli/standard_output.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <iostream>

#include "base/file.h"

namespace lacuna::cli {

void ReserveStandardStreams() {
  // `open` gives the lowest free number.
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(stream, F_GETFD) < 0)
      ::open("/dev/null", stream == STDOUT_FILENO ? O_RDONLY : O_WRONLY);
  }
}

Status ConfirmStandardOutput() {
  if (!std::cout.flush()) {
    return Fail(Code::kIo, Reason::kDiskError, "can't write to standard output");
  }
  const int copy = ::dup(STDOUT_FILENO);
  if (copy < 0 || ::close(copy) != 0) return SystemError(errno, "write to", "standard output");
  return {};
}

}  // namespace lacuna::cli
