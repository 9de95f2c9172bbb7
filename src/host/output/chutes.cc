#include "host/output/chutes.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <chrono>
#include <iterator>
#include <optional>
#include <utility>

#include "host/output/parcel.h"
#include "host/send_all.h"

namespace lacuna::host {
namespace {

constexpr std::chrono::milliseconds kAskWaitMax(100);
// In the middle of a parcel, only a client that is stopped or starved reads nothing.
constexpr int kStallMillisecondsMax = 1000;

struct Ask {
  uint64_t bytes = 0;
  TextLayout layout = TextLayout::kOffsets;
};

// Empty if the client has closed the chute, or sent nonsense.
std::optional<Ask> ReceiveAsk(const net::Socket& socket) {
  std::array<uint8_t, 2> ask{};
  for (std::span<uint8_t> left = ask; !left.empty();) {
    const ssize_t got = ::recv(socket.fd(), left.data(), left.size(), 0);
    if (got == 0 || (got < 0 && errno != EINTR)) return std::nullopt;
    if (got > 0) left = left.subspan(got);
  }
  const auto [mebibytes, layout] = ask;
  if (mebibytes == 0 || layout > static_cast<uint8_t>(TextLayout::kViews)) return std::nullopt;
  return Ask{uint64_t{mebibytes} << 20U, static_cast<TextLayout>(layout)};
}

bool SendParcel(const net::Socket& socket, std::span<const Chutes::Rows> parcel,
                TextLayout layout) {
  arrow::RecordBatchVector batches;
  for (const Chutes::Rows& rows : parcel) batches.push_back(rows.batch);
  PartsStream bytes;
  return WriteParcel(parcel.front().first_row, batches, layout, bytes).ok() &&
         SendAll(socket.fd(), bytes.parts(), kStallMillisecondsMax);
}

}  // namespace

Chutes::Chutes(std::vector<net::Socket> sockets, uint64_t parcel_bytes)
    : sockets_(std::move(sockets)),
      parcel_bytes_(parcel_bytes),
      queue_bytes_max_(2 * parcel_bytes) {
  for (const net::Socket& socket : sockets_) {
    threads_.emplace_back([this, &socket](const std::stop_token&) {
      Serve(socket);
      socket.Shutdown();
    });
  }
}

Chutes::~Chutes() {
  const MutexLock lock(mutex_);
  is_closing_ = true;
  added_.notify_all();
  for (const net::Socket& socket : sockets_) socket.Shutdown();
}

bool Chutes::IsFull() const {
  const MutexLock lock(mutex_);
  return queue_bytes_ > queue_bytes_max_;
}

uint64_t Chutes::bytes_sent() const {
  const MutexLock lock(mutex_);
  return bytes_sent_;
}

std::vector<Chutes::Rows> Chutes::Add(Rows rows) {
  LACUNA_CHECK(rows.bytes > 0);
  MutexLock lock(mutex_);
  AwaitQueue(lock, queue_bytes_max_);
  queue_bytes_ += rows.bytes;
  queue_.push_back(std::move(rows));
  added_.notify_one();
  return std::exchange(returned_, {});
}

std::vector<Chutes::Rows> Chutes::Finish() {
  MutexLock lock(mutex_);
  AwaitQueue(lock, 0);
  moved_.wait(lock.native(), [this]() LACUNA_REQUIRES(mutex_) { return sending_ == 0; });
  return std::exchange(returned_, {});
}

void Chutes::AwaitQueue(MutexLock& lock, uint64_t bytes_max) {
  while (queue_bytes_ > bytes_max && !is_client_away_) {
    const uint64_t before = queue_bytes_;
    const auto has_moved = [&]() LACUNA_REQUIRES(mutex_) { return queue_bytes_ != before; };
    is_client_away_ = !moved_.wait_for(lock.native(), kAskWaitMax, has_moved) && asking_ == 0;
  }
  if (queue_bytes_ <= bytes_max) return;
  std::ranges::move(std::exchange(queue_, {}), std::back_inserter(returned_));
  queue_bytes_ = 0;
}

void Chutes::Serve(const net::Socket& socket) {
  while (const std::optional<Ask> ask = ReceiveAsk(socket)) {
    std::vector<Rows> parcel = TakeParcel(std::min(ask->bytes, parcel_bytes_));
    if (parcel.empty()) return;
    const bool sent = SendParcel(socket, parcel, ask->layout);
    const MutexLock lock(mutex_);
    --sending_;
    moved_.notify_one();
    if (!sent) {
      std::ranges::move(parcel, std::back_inserter(returned_));
      return;
    }
    for (const Rows& rows : parcel) bytes_sent_ += rows.bytes;
  }
}

std::vector<Chutes::Rows> Chutes::TakeParcel(uint64_t bytes) {
  MutexLock lock(mutex_);
  is_client_away_ = false;
  ++asking_;
  added_.wait(lock.native(),
              [this]() LACUNA_REQUIRES(mutex_) { return !queue_.empty() || is_closing_; });
  --asking_;
  if (is_closing_) return {};
  std::vector<Rows> parcel;
  for (const uint64_t before = queue_bytes_; !queue_.empty() && before - queue_bytes_ < bytes;) {
    queue_bytes_ -= parcel.emplace_back(std::move(queue_.front())).bytes;
    queue_.pop_front();
  }
  ++sending_;
  moved_.notify_one();
  return parcel;
}

}  // namespace lacuna::host
