// How many files to upload at once: the fewest that go as fast as more would.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/clock.h"

namespace lacuna::publish {

// It doubles for as long as that raises the total rate, and tries again whenever the rate falls.
class UploadWindow {
 public:
  static constexpr size_t kFilesMin = 2;

  // Call it every few milliseconds while a file waits. `sent_bytes` is a running total.
  void Observe(Deadline now, uint64_t sent_bytes);
  // No file waits, so the rate says nothing about the window.
  void Pause() { period_.reset(); }

  size_t files() const { return files_; }

 private:
  struct Period {
    Deadline started_at;
    uint64_t sent_bytes = 0;
    bool counts = false;  // New uploads fill their buffers in the first, and seem faster.
  };

  std::optional<Period> period_;
  size_t files_ = kFilesMin;
  bool widening_ = true;
  double bytes_per_second_ = 0;  // When the window last changed.
};

}  // namespace lacuna::publish
