#include "net/peer/intake.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <utility>

#include "base/deference.h"
#include "base/parallel.h"

namespace lacuna::net {
namespace {

// Waking a thread costs more than hashing and writing less than this.
constexpr uint64_t kBatchBytesMin = uint64_t{256} << 10U;
constexpr uint64_t kBatchBytesMax = uint64_t{12} << 20U;
// Sixteen usual chunks take 7 ms at 10 Gbit/s. A slower link leaves the cores time to spare.
constexpr Duration kGatheringMax = std::chrono::milliseconds(10);
// A piece is offered to others, and leaves its window, only once the executor has heard of it.
constexpr uint64_t kUnreportedBytesMax = uint64_t{2} << 20U;
constexpr size_t kThreadsMax = 8;

}  // namespace

Intake::Intake(const Executor& executor, Kind kind)
    : executor_(executor),
      kind_(kind),
      timer_(executor),
      workers_(std::clamp<size_t>(CoreCount(), 2, kThreadsMax)) {}

void Intake::Add(Arrival arrival, Pace pace) {
  bytes_ += arrival.bytes.size() + arrival.unhashed_bytes;
  longest_bytes_ = std::max(longest_bytes_, arrival.bytes.size());
  gathered_.push_back(std::move(arrival));
  if (IsFull(pace)) {
    Launch();
  } else if (pace == Pace::kAtOnce) {
    if (!std::exchange(hurried_, true)) boost::asio::post(executor_, [this] { Launch(); });
  } else if (gathered_.size() == 1) {
    timer_.expires_after(kGatheringMax);
    timer_.async_wait([this](const boost::system::error_code& cancelled) {
      if (!cancelled) Launch();
    });
  }
}

// The lanes all run for as long as the longest piece takes.
bool Intake::IsFull(Pace pace) const {
  const uint64_t enough = pace == Pace::kThrifty ? (kHashLanes - 2) * longest_bytes_ : 0;
  return bytes_ >= kBatchBytesMax || (bytes_ >= std::max(kBatchBytesMin, enough) &&
                                      (pace == Pace::kAtOnce || gathered_.size() >= kHashLanes));
}

void Intake::Launch() {
  bytes_ = longest_bytes_ = 0;
  hurried_ = false;
  if (gathered_.empty()) return;
  timer_.cancel();
  workers_.Run([this, batch = std::exchange(gathered_, {})]() mutable { Work(std::move(batch)); });
}

void Intake::Work(std::vector<Arrival> batch) const {
  std::vector<std::string> messages;
  messages.reserve(batch.size());
  for (Arrival& arrival : batch) messages.push_back(std::move(arrival.bytes));
  std::vector<HashedBytes> hashed;
  {
    const BulkSection section(kind_ == Kind::kBulk);
    hashed = HashedBytes::Each(std::move(messages));
  }

  std::vector<std::function<void()>> reports;
  uint64_t unreported_bytes = 0;
  for (size_t at = 0; at < batch.size(); ++at) {
    unreported_bytes += hashed[at].size();
    reports.emplace_back(
        std::bind_front(std::move(batch[at].then), batch[at].store(std::move(hashed[at]))));
    if (unreported_bytes < kUnreportedBytesMax && at + 1 < batch.size()) continue;
    unreported_bytes = 0;
    boost::asio::post(executor_, [reports = std::exchange(reports, {})] {
      for (const auto& report : reports) report();
    });
  }
}

}  // namespace lacuna::net
