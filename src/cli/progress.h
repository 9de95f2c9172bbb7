#pragma once

#include <cstdint>
#include <string>

#include "base/clock.h"
#include "base/mutex.h"

namespace lacuna::cli {

// A progress bar on standard error, drawn only on a terminal and only once the work has lasted long
// enough to notice. It erases itself at its end. Thread-safe.
class ProgressBar {
 public:
  explicit ProgressBar(std::string label);
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  ~ProgressBar() { Erase(); }

  void Update(uint64_t done_bytes, uint64_t total_bytes);
  // Call before printing anything else.
  void Erase();

 private:
  const std::string label_;
  const bool on_terminal_;
  const Clock::time_point start_ = Clock::now();
  Mutex mutex_;
  Clock::time_point next_draw_ LACUNA_GUARDED_BY(mutex_) = start_ + std::chrono::milliseconds(300);
  bool visible_ LACUNA_GUARDED_BY(mutex_) = false;
};

}  // namespace lacuna::cli
