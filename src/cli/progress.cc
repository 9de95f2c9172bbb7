#include "cli/progress.h"

#include <unistd.h>

#include <algorithm>
#include <format>
#include <iostream>
#include <utility>

#include "base/text.h"

namespace lacuna::cli {

ProgressBar::ProgressBar(std::string label)
    : label_(std::move(label)), on_terminal_(::isatty(STDERR_FILENO) == 1) {}

void ProgressBar::Update(uint64_t done_bytes, uint64_t total_bytes) {
  constexpr int kCells = 24;
  if (!on_terminal_ || total_bytes == 0) return;
  const MutexLock lock(mutex_);
  const Clock::time_point now = Clock::now();
  if (now < next_draw_) return;
  next_draw_ = now + std::chrono::milliseconds(100);
  const auto done = static_cast<double>(done_bytes);
  const double share = std::min(1.0, done / static_cast<double>(total_bytes));
  std::string bar;
  for (int cell = 0; cell < kCells; ++cell) bar += cell + 1 <= share * kCells ? "█" : "░";
  std::cerr << std::format("\r{} {} {:3.0f}% {} of {}, {}/s\x1b[K", Printable(label_), bar,
                           share * 100, FormatSize(done_bytes), FormatSize(total_bytes),
                           FormatSize(static_cast<uint64_t>(done / Seconds(now - start_))));
  visible_ = true;
}

void ProgressBar::Erase() {
  const MutexLock lock(mutex_);
  if (std::exchange(visible_, false)) std::cerr << "\r\x1b[K";
}

}  // namespace lacuna::cli
