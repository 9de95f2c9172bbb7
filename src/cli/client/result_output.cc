#include "cli/client/result_output.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <csignal>
#include <deque>
#include <format>
#include <numeric>
#include <utility>

#include "base/file.h"
#include "base/text.h"
#include "cli/client/last_word.h"
#include "cli/client/spoiled_start.h"
#include "cli/standard_output.h"

namespace lacuna::cli {
namespace {

constexpr uint64_t kWidthIfUnknown = 100;
constexpr int kPipeBytes = 1 << 20;
// CSV is the one format that has no end of its own to miss. A quote that never closes gives it one.
constexpr std::string_view kCsvCutMark = "\"lacuna: this result was cut short\n";
constexpr size_t kCsvFieldsMax = 32 << 10;
constexpr size_t kCsvFieldBytesMax = 129 << 10;
// Well within the room that a signal adds to the output's buffer.
constexpr size_t kCsvWriteBytesMax = 64 << 10;
// An output that takes nothing must not keep an interrupted command alive.
constexpr unsigned kCutSecondsMax = 3;

// A signal between two pieces of CSV marks the cut itself. One during a piece leaves that to the
// writer, which knows where the row ends.
std::atomic<bool> writing_csv = false;
std::atomic<int> cut_by_signal = 0;

// The mark between two rows. It is set before any signal is caught.
std::string_view cut_mark = kCsvCutMark;

// A reader that forgives the unclosed quote fails on the field's length.
std::string MarkForPrograms() {
  return std::format("{0}{1}\n\"{0}", kCsvCutMark, std::string(kCsvFieldBytesMax, ' '));
}

void WriteCsvCutMark() {
  if (::write(STDOUT_FILENO, cut_mark.data(), cut_mark.size()) <= 0) return;
  DismissLastWord();
  RestoreStart();
}

// A killed command may have stopped inside a quoted field. So a line that has too many fields for
// some readers, and too long a one for others, stands on either side of a quote.
std::string MarkAfterAnyByte() {
  const std::string line = std::string(kCsvFieldsMax, ',') + std::string(kCsvFieldBytesMax, ' ');
  return std::format("\n{0}\n\"\n{0}\n{1}", line, kCsvCutMark);
}

void DieBy(int signal) {
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

void MarkAndDie() {
  WriteCsvCutMark();
  DieBy(cut_by_signal);
}

void CutCsv(int signal) {
  if (int none = 0; !cut_by_signal.compare_exchange_strong(none, signal)) return;
  const int saved_errno = errno;
  // A reader that has paused has left the pipe or socket full, and the mark needs room.
  ::fcntl(STDOUT_FILENO, F_SETPIPE_SZ, kPipeBytes);
  ::setsockopt(STDOUT_FILENO, SOL_SOCKET, SO_SNDBUF, &kPipeBytes, sizeof kPipeBytes);
  ::alarm(kCutSecondsMax);
  if (!writing_csv) MarkAndDie();
  errno = saved_errno;
}

void CatchSignalsForCsv() {
  struct sigaction cut{};  // Without SA_RESTART, so that a write that waits returns.
  cut.sa_handler = CutCsv;
  for (const int signal : {SIGHUP, SIGINT, SIGQUIT, SIGTERM}) {
    if (std::signal(signal, SIG_IGN) != SIG_IGN) ::sigaction(signal, &cut, nullptr);
  }
  std::signal(SIGALRM,
              [](int signal) { DieBy(cut_by_signal != 0 ? cut_by_signal.load() : signal); });
}

// Returns how much it wrote, which is nothing if it was interrupted.
Result<size_t> WriteSome(std::string_view bytes) {
  const ssize_t written = ::write(STDOUT_FILENO, bytes.data(), bytes.size());
  if (written >= 0) return written;
  if (errno == EAGAIN) {
    pollfd output{.fd = STDOUT_FILENO, .events = POLLOUT};
    ::poll(&output, 1, -1);
  } else if (errno == EPIPE) {
    DieBy(SIGPIPE);  // As in `| head`, where a message would be noise.
  } else if (errno != EINTR) {
    return SystemError(errno, "write to", "standard output");
  }
  return 0;
}

Status WriteAll(std::string_view bytes) {
  while (!bytes.empty()) {
    LACUNA_ASSIGN(const size_t written, WriteSome(bytes));
    bytes.remove_prefix(written);
  }
  return {};
}

// The first place from `offset` on at which a row ends.
size_t EndOfRow(std::string_view rows, size_t offset) {
  bool quoted = false;
  for (size_t end = 0; end < rows.size(); ++end) {
    if (end >= offset && !quoted && (end == 0 || rows[end - 1] == '\n')) return end;
    quoted = quoted != (rows[end] == '"');
  }
  return rows.size();
}

// The sizes of the fewest last pieces that the mark would fit in.
std::deque<size_t> last_pieces;

size_t LastPiecesBytes() { return std::reduce(last_pieces.begin(), last_pieces.end()); }

void NotePiece(size_t bytes) {
  last_pieces.push_back(bytes);
  for (size_t all = LastPiecesBytes(); all - last_pieces.front() >= cut_mark.size();
       last_pieces.pop_front()) {
    all -= last_pieces.front();
  }
}

// A file that can't grow gives back its last pieces, so that the mark fits, after a whole row.
void TakeBack(size_t bytes) {
  const off_t end = ::lseek(STDOUT_FILENO, -static_cast<off_t>(bytes), SEEK_CUR);
  [[maybe_unused]] const bool shortened = end >= 0 && ::ftruncate(STDOUT_FILENO, end) == 0;
}

Status WriteCsv(std::string_view rows) {
  writing_csv = true;
  Status status;
  size_t done = 0;
  while (status.ok() && done < rows.size() && cut_by_signal == 0) {
    const Result<size_t> written = WriteSome(rows.substr(done, kCsvWriteBytesMax));
    status = written.status();
    done += status.ok() ? *written : 0;
  }
  if (status.ok() && done < rows.size()) {
    status = WriteAll(rows.substr(done, EndOfRow(rows, done) - done));
  } else if (!status.ok()) {
    TakeBack(done + LastPiecesBytes());
  }
  NotePiece(rows.size());
  writing_csv = false;
  if (cut_by_signal != 0) MarkAndDie();
  return status;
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

ResultOutput::ResultOutput(const std::string& format, bool has_end)
    : is_csv_(format == "csv"),
      spoils_start_(is_csv_ && has_end && WritesToFile()),
      needs_escaping_(format != "table" && TerminalWidth() > 0) {}

ResultOutput::~ResultOutput() {
  DismissLastWord();
  RestoreStart();
}

Status ResultOutput::Write(std::string_view piece) {
  const bool is_first = !std::exchange(begun_, true);
  if (is_first) {
    // Only for speed, and only if it is a pipe. CSV leaves some room for a cut.
    ::fcntl(STDOUT_FILENO, F_SETPIPE_SZ, is_csv_ ? kPipeBytes / 2 : kPipeBytes);
    if (is_csv_ && TerminalWidth() == 0) {
      static const std::string kLongMark = MarkForPrograms();
      cut_mark = kLongMark;
      LACUNA_TRY(LeaveLastWord(MarkAfterAnyByte()));
    }
    if (is_csv_) CatchSignalsForCsv();
  }
  const auto write = is_csv_ ? WriteCsv : WriteAll;
  if (is_first && spoils_start_) return WriteSpoiled(piece, write);
  return needs_escaping_ ? write(PrintableLines(piece)) : write(piece);
}

Status ResultOutput::Finish() const {
  if (!RestoreStart()) return SystemError(errno, "write to", "standard output");
  // Before the process of the last word ends. It shares the output, and its close would be the one
  // that is told of a failure.
  return ConfirmStandardOutput();
}

void ResultOutput::MarkCutShort() const {
  if (!begun_ || !is_csv_) return;
  writing_csv = true;  // For good, since a signal's second mark would close the quote.
  ::fcntl(STDOUT_FILENO, F_SETPIPE_SZ, kPipeBytes);
  static_cast<void>(WriteAll(cut_mark));
}

}  // namespace lacuna::cli
