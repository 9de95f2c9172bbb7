#include "cli/publisher/feed_input.h"

#include <arrow/result.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstring>

namespace lacuna::cli {
namespace {

constexpr std::string_view kMarker = "\xFF\xFF\xFF\xFF";  // Starts every message.
// A source may write its opening in a few pieces, one straight after another.
constexpr int kPieceGapMs = 50;

bool Contains(std::string_view bytes, std::string_view part) {
  return memmem(bytes.data(), bytes.size(), part.data(), part.size()) != nullptr;
}

}  // namespace

// Unbuffered, so that `poll` knows of all that has come.
FeedInput::FeedInput() { std::setvbuf(stdin, nullptr, _IONBF, 0); }

void FeedInput::BeginOpening() {
  opening_.clear();
  tail_.clear();
  is_opening_ = true;
}

std::string_view FeedInput::Ahead(size_t size) {
  for (char byte = 0; ahead_.size() < size && std::fread(&byte, 1, 1, stdin) == 1;) ahead_ += byte;
  return std::string_view(ahead_).substr(0, size);
}

bool FeedInput::IsBetweenMessages() {
  bool may_be_opening = false;
  for (size_t at = tail_.find(kMarker); at != std::string::npos; at = tail_.find(kMarker, at + 1))
    may_be_opening |= opening_.starts_with(std::string_view(tail_).substr(at));
  pollfd more = {.fd = STDIN_FILENO, .events = POLLIN, .revents = 0};
  return poll(&more, 1, may_be_opening ? kPieceGapMs : 0) == 0 ||
         kMarker.starts_with(Ahead(kMarker.size()));
}

arrow::Result<int64_t> FeedInput::Read(int64_t size, void* out) {
  if (size == 0) return 0;
  char* const start = static_cast<char*>(out);
  const size_t early = ahead_.copy(start, size);
  ahead_.erase(0, early);
  const std::string_view bytes(start, early + std::fread(start + early, 1, size - early, stdin));
  if (is_opening_) {
    opening_ += bytes;
  } else if (OpensAgain(bytes)) {
    return arrow::Status::Invalid("another stream begins before this one has ended");
  }
  return std::ssize(bytes);
}

bool FeedInput::OpensAgain(std::string_view bytes) {
  const size_t kept = opening_.size() - 1;
  tail_ += bytes.substr(0, kept);
  const bool found = Contains(tail_, opening_) || Contains(bytes, opening_);
  if (bytes.size() > kept) tail_ = bytes.substr(bytes.size() - kept);
  tail_.erase(0, tail_.size() - std::min(tail_.size(), kept));
  return found;
}

}  // namespace lacuna::cli
