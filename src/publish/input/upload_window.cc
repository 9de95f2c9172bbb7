#include "publish/input/upload_window.h"

#include <algorithm>

namespace lacuna::publish {
namespace {

// Bytes are counted as they enter the sockets' buffers, so a period must be long beside those.
constexpr uint64_t kPeriodBytesPerFile = uint64_t{8} << 20U;
constexpr Duration kPeriodMin = std::chrono::milliseconds(20);
constexpr Duration kPeriodMax = std::chrono::seconds(2);
constexpr double kGainMin = 1.1;
constexpr double kFall = 0.75;

}  // namespace

void UploadWindow::Observe(Deadline now, uint64_t sent_bytes) {
  if (!period_) period_ = Period{now, sent_bytes};
  const Duration time = now - period_->started_at;
  const uint64_t bytes = sent_bytes - period_->sent_bytes;
  if (time < (bytes < files_ * kPeriodBytesPerFile ? kPeriodMax : kPeriodMin)) return;

  const bool counts = period_->counts;
  period_ = {now, sent_bytes, true};
  const double rate = static_cast<double>(bytes) / Seconds(time);
  if (!counts || (!widening_ && rate >= kFall * bytes_per_second_)) return;
  widening_ = !widening_ || rate > kGainMin * bytes_per_second_;
  files_ = widening_ ? 2 * files_ : std::max(kFilesMin, files_ / 2);
  bytes_per_second_ = rate;
  period_->counts = false;
}

}  // namespace lacuna::publish
