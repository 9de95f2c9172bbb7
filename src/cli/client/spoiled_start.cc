#include "cli/client/spoiled_start.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <atomic>

namespace lacuna::cli {
namespace {

// An open quote, and a byte that no UTF-8 has.
constexpr std::string_view kSpoiler = "\"\377unfinished";

std::array<char, kSpoiler.size()> true_bytes;
off_t place = 0;
std::atomic<size_t> bytes_spoiled = 0;

void Overwrite(const char* bytes, size_t count) {
  [[maybe_unused]] const ssize_t written = ::pwrite(STDOUT_FILENO, bytes, count, place);
}

}  // namespace

Status WriteSpoiled(std::string_view piece, const std::function<Status(std::string_view)>& write) {
  place = ::lseek(STDOUT_FILENO, 0, SEEK_CUR);
  LACUNA_TRY(write(piece));
  // A file that is open for appending takes every write at its end.
  if (place < 0 || (::fcntl(STDOUT_FILENO, F_GETFL) & O_APPEND) != 0 ||
      ::lseek(STDOUT_FILENO, 0, SEEK_CUR) != place + std::ssize(piece)) {
    return {};
  }
  bytes_spoiled = piece.copy(true_bytes.data(), true_bytes.size());
  Overwrite(kSpoiler.begin(), bytes_spoiled);
  return {};
}

void RestoreStart() {
  if (bytes_spoiled > 0) Overwrite(true_bytes.data(), bytes_spoiled);
  bytes_spoiled = 0;
}

}  // namespace lacuna::cli
