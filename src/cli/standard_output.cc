#include "cli/standard_output.h"

#include <unistd.h>

#include <cerrno>
#include <iostream>

#include "base/file.h"

namespace lacuna::cli {

Status ConfirmStandardOutput() {
  if (!std::cout.flush()) {
    return Fail(Code::kIo, Reason::kDiskError, "can't write to standard output");
  }
  const int copy = ::dup(STDOUT_FILENO);
  // A command that has printed nothing needs no standard output.
  if (copy < 0 && errno == EBADF) return {};
  if (copy < 0 || ::close(copy) != 0) return SystemError(errno, "write to", "standard output");
  return {};
}

}  // namespace lacuna::cli
