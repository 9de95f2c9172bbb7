#include "cli/publisher/feed_input.h"

#include <arrow/result.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <chrono>
#include <cstdio>
#include <utility>

#include "cli/publisher/stream_openings.h"

namespace lacuna::cli {
namespace {

// A source may write its opening in a few pieces, one straight after another.
constexpr Duration kPiecesWait = std::chrono::milliseconds(50);
// For the end of an opening that starts inside a batch.
constexpr size_t kLookAheadBytesMax = size_t{16} << 20;
constexpr size_t kReadBytesMax = size_t{64} << 10;

bool HasInput(Deadline deadline) {
  const auto left = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
  pollfd more = {.fd = STDIN_FILENO, .events = POLLIN, .revents = 0};
  return poll(&more, 1, static_cast<int>(std::max<int64_t>(left.count(), 0))) > 0;
}

}  // namespace

// Unbuffered, so that `poll` knows of all that has come.
FeedInput::FeedInput() { std::setvbuf(stdin, nullptr, _IONBF, 0); }

void FeedInput::EndOpening() { opening_ = std::exchange(unchecked_, {}); }

bool FeedInput::OpensAgain(const arrow::RecordBatch* batch) {
  std::string bytes = std::exchange(unchecked_, {});
  Openings found = FindOpenings(bytes);
  // A source that starts again mostly writes the same opening, and may have died in a long value.
  if (found.whole.contains(opening_)) return true;
  if (batch != nullptr) EraseOpeningsInValues(*batch, found.whole);
  if (!found.whole.empty()) return true;

  const size_t end = bytes.size();
  const Deadline deadline = After(kPiecesWait);
  for (const size_t start : found.unfinished) {
    // The first bytes that come tell how many more there must be.
    for (size_t wanted = start + SizeOfOpeningAt(std::string_view(bytes).substr(start));
         wanted > bytes.size() && wanted - end <= kLookAheadBytesMax;
         wanted = start + SizeOfOpeningAt(std::string_view(bytes).substr(start))) {
      bytes += AheadUntil(wanted - end, deadline).substr(bytes.size() - end);
      if (bytes.size() < wanted) break;
    }
    if (StartsWithOpening(std::string_view(bytes).substr(start))) return true;
  }
  return false;
}

bool FeedInput::IsBetweenMessages() {
  return (ahead_.empty() && !HasInput(Clock::now())) ||
         kMessageMarker.starts_with(Ahead(kMessageMarker.size()));
}

std::string_view FeedInput::Ahead(size_t size) {
  for (char byte = 0; ahead_.size() < size && std::fread(&byte, 1, 1, stdin) == 1;) ahead_ += byte;
  return std::string_view(ahead_).substr(0, size);
}

std::string_view FeedInput::AheadUntil(size_t size, Deadline deadline) {
  std::array<char, kReadBytesMax> buffer;
  while (ahead_.size() < size && HasInput(deadline)) {
    const ssize_t count =
        read(STDIN_FILENO, buffer.data(), std::min(buffer.size(), size - ahead_.size()));
    if (count < 0 && errno == EINTR) continue;
    if (count <= 0) break;
    ahead_.append(buffer.data(), count);
  }
  return std::string_view(ahead_).substr(0, size);
}

arrow::Result<int64_t> FeedInput::Read(int64_t size, void* out) {
  if (size == 0) return 0;
  char* const start = static_cast<char*>(out);
  const size_t early = ahead_.copy(start, size);
  ahead_.erase(0, early);
  const std::string_view bytes(start, early + std::fread(start + early, 1, size - early, stdin));
  unchecked_ += bytes;
  return std::ssize(bytes);
}

}  // namespace lacuna::cli
