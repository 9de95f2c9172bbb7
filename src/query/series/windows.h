// The windows that the left rows of a window join stand for.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <span>
#include <string_view>
#include <thread>
#include <vector>

#include "base/mutex.h"
#include "query/scan/asof_sieves.h"
#include "query/scan/watch.h"

namespace lacuna::query {

struct WindowEnds {
  bool open_start = false;
  bool open_end = false;
  bool prevailing = false;  // The window also has the last row that is not after its start.
};

// Reads rows that are some keys, a start and an end. For one thread.
class WindowReader {
 public:
  // Afterwards each window ends at `lasts` itself. One that can hold no row has the key kNoKey.
  void Read(duck::DataChunk& values, WindowEnds ends, const KeyReader::Lookup& lookup);

  std::span<const uint32_t> keys() const { return rows_.keys; }
  std::span<const int64_t> starts() const { return rows_.times; }
  std::span<const int64_t> lasts() const { return lasts_; }

 private:
  TimedKeys rows_;
  std::vector<int64_t> lasts_;
};

// Watches such rows, and knows the times that they cover for each key, so that the join need not
// keep the right rows at other times. Of very many windows it knows only roughly.
class WindowCover : public Watcher {
 public:
  struct Span {
    int64_t first;
    int64_t last;
  };

  explicit WindowCover(WindowEnds ends) : ends_(ends) {}

  bool Observe(duck::DataChunk& values) override;
  // Only if it saw all rows. They are in order and do not overlap, and last as long as this does.
  std::span<const Span> SpansOf(std::string_view key);

 private:
  struct SpansByKey {
    KeyNumbers keys{duck::Allocator::DefaultAllocator()};
    std::vector<std::vector<Span>> spans;
  };
  struct Share : SpansByKey {
    WindowReader reader;
  };

  void MergeShares() LACUNA_REQUIRES(mutex_);

  const WindowEnds ends_;
  std::atomic<size_t> windows_ = 0;
  Mutex mutex_;
  std::map<std::thread::id, Share> shares_ LACUNA_GUARDED_BY(mutex_);
  SpansByKey whole_ LACUNA_GUARDED_BY(mutex_);
};

// Tests one key's times against its spans, quickly if they mostly rise.
class CoverCursor {
 public:
  explicit CoverCursor(std::span<const WindowCover::Span> spans) : spans_(spans) {}

  bool Covers(int64_t time) {
    if (time < alike_.first || time > alike_.last) Seek(time);
    return covered_;
  }

 private:
  void Seek(int64_t time);

  std::span<const WindowCover::Span> spans_;
  WindowCover::Span alike_ = {1, 0};  // the times for which `covered_` is the answer
  bool covered_ = false;
};

}  // namespace lacuna::query
