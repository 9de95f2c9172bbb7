// Standard input as `feed` reads it.
#pragma once

#include <arrow/io/stdio.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace lacuna::cli {

// An Arrow stream has no checksum. If a source dies inside a batch and the next writes to the same
// pipe, its bytes fill that batch up. This input finds the seam: see journal/cut-streams.md.
class FeedInput final : public arrow::io::StdinStream {
 public:
  FeedInput();

  // The bytes that are read between these two calls are the stream's opening. Later reads fail if
  // it comes again.
  void BeginOpening();
  void EndOpening() { is_opening_ = false; }

  // Waits for the next bytes without using them up. There are fewer only at the end.
  std::string_view Ahead(size_t size);

  // Whether what has come after the last read, if anything, is the start of a message.
  bool IsBetweenMessages();

  using StdinStream::Read;
  arrow::Result<int64_t> Read(int64_t size, void* out) override;

 private:
  // Adds to `tail_`, and says whether these bytes complete a second opening.
  bool OpensAgain(std::string_view bytes);

  std::string opening_;
  std::string tail_;  // The last bytes read, fewer than the opening has.
  std::string ahead_;
  bool is_opening_ = true;
};

}  // namespace lacuna::cli
