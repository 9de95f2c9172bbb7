#include "cli/client/result_output.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <utility>

#include "base/file.h"
#include "base/text.h"

namespace lacuna::cli {
namespace {

constexpr uint64_t kWidthIfUnknown = 100;
constexpr int kPipeBytes = 1 << 20;
// CSV is the one format that has no end of its own to miss. A quote that never closes gives it one.
constexpr std::string_view kCsvCutMark = "\"lacuna: this result was cut short\n";

void WriteCsvCutMark() {
  // A full pipe must not keep an interrupted command alive.
  pollfd output{.fd = STDOUT_FILENO, .events = POLLOUT};
  if (::poll(&output, 1, 1000) != 1) return;
  [[maybe_unused]] const ssize_t written =
      ::write(STDOUT_FILENO, kCsvCutMark.data(), kCsvCutMark.size());
}

void DieBy(int signal) {
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

void MarkAndDie(int signal) {
  WriteCsvCutMark();
  DieBy(signal);
}

Status WriteAll(std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t written = ::write(STDOUT_FILENO, bytes.data(), bytes.size());
    if (written >= 0) {
      bytes.remove_prefix(written);
    } else if (errno == EAGAIN) {
      pollfd output{.fd = STDOUT_FILENO, .events = POLLOUT};
      ::poll(&output, 1, -1);
    } else if (errno == EPIPE) {
      DieBy(SIGPIPE);  // As in `| head`, where a message would be noise.
    } else if (errno != EINTR) {
      return SystemError(errno, "write to", "standard output");
    }
  }
  return {};
}

}  // namespace

uint64_t TerminalWidth() {
  winsize size{};
  if (::ioctl(STDOUT_FILENO, TIOCGWINSZ, &size) != 0) return 0;
  return size.ws_col > 0 ? size.ws_col : kWidthIfUnknown;
}

bool WritesToFile() {
  struct stat output{};
  return ::fstat(STDOUT_FILENO, &output) == 0 && S_ISREG(output.st_mode);
}

bool HasMarkedText(std::string_view rows) {
  constexpr std::string_view kMark = "\"'";
  for (size_t at = rows.find(kMark); at != rows.npos; at = rows.find(kMark, at + 1)) {
    if (at == 0 || rows[at - 1] == ',' || rows[at - 1] == '\n') return true;
  }
  return false;
}

ResultOutput::ResultOutput(const std::string& format)
    : is_csv_(format == "csv"), needs_escaping_(format != "table" && TerminalWidth() > 0) {}

Status ResultOutput::Write(std::string_view piece) {
  if (!std::exchange(begun_, true)) {
    ::fcntl(STDOUT_FILENO, F_SETPIPE_SZ, kPipeBytes);  // Only for speed, and only if it is a pipe.
    for (const int signal : {SIGINT, SIGTERM}) {
      if (is_csv_ && std::signal(signal, MarkAndDie) == SIG_IGN) std::signal(signal, SIG_IGN);
    }
  }
  return needs_escaping_ ? WriteAll(PrintableLines(piece)) : WriteAll(piece);
}

void ResultOutput::MarkCutShort() const {
  if (begun_ && is_csv_) WriteCsvCutMark();
}

}  // namespace lacuna::cli
