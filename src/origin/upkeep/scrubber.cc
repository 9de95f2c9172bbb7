#include "origin/upkeep/scrubber.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <random>

#include "base/text.h"
#include "format/file_check.h"
#include "origin/bucket/bucket.h"

namespace lacuna::origin {
namespace {

constexpr size_t kSuspectsMax = 1024;
constexpr uint64_t kLeastCostBytes = 16 << 10;  // Stands for the seek that a small page costs.
constexpr uint64_t kLeastBytesPerS = 20'000'000;
constexpr Duration kLatenessMin = std::chrono::minutes(1);
constexpr uint64_t kForeseenSecondsMax = 1'000'000'000;  // More would overflow a Duration.

}  // namespace

// It aims at four fifths of the interval. A pass that is late hurries, but within a bound, since
// hosts read from the same disk.
uint64_t ScrubRate(uint64_t bytes_left, Duration elapsed, Duration interval) {
  const Duration left = std::max<Duration>(
      {(interval / 5 * 4) - elapsed, interval / 50, std::chrono::milliseconds(1)});
  return std::max(kLeastBytesPerS,
                  static_cast<uint64_t>(static_cast<double>(bytes_left) / Seconds(left)));
}

Scrubber::Scrubber(BlobStore& store, const Options& options, std::stop_token stop)
    : store_(store),
      interval_(options.scrub_interval),
      bytes_per_s_(options.scrub_bytes_per_s),
      order_seed_(std::random_device()()),
      stop_(std::move(stop)),
      throttle_(bytes_per_s_.value_or(kLeastBytesPerS), stop_) {}

void Scrubber::Suspect(const std::string& table, std::span<const BlobId> blobs) {
  const MutexLock lock(mutex_);
  for (const BlobId& blob : blobs) {
    if (suspects_.size() < kSuspectsMax) suspects_.emplace(table, blob);
  }
}

void Scrubber::Tick() {
  CheckSuspects();
  const Deadline began = Clock::now();
  if (began < next_pass_) return;
  next_pass_ = began + interval_;
  pass_due_ = std::min(pass_due_.load(), next_pass_);  // One that failed is still owed.
  auto copies = ListCopies();
  if (!copies) {
    spdlog::warn("can't scrub: {}", copies.error().message);
    return;
  }
  // Each pass has the same order, so that each copy is read once in any interval. Each process has
  // another, so that an origin which restarts often does not always check the same ones.
  std::ranges::sort(*copies, {}, [this](const auto& copy) {
    return FastHash(copy.first.second.digest.view(), order_seed_);
  });
  uint64_t bytes_left = 0;
  for (const auto& [copy, cost_bytes] : *copies) bytes_left += cost_bytes;
  if (bytes_per_s_ && std::chrono::seconds(bytes_left / *bytes_per_s_) > interval_) {
    spdlog::warn("at --scrub-rate, rereading {} takes longer than --scrub-interval",
                 FormatSize(bytes_left));
  }
  for (const auto& [copy, cost_bytes] : *copies) {
    if (stop_.stop_requested()) return;
    if (bytes_per_s_) {
      pass_ends_earliest_ =
          After(std::chrono::seconds(std::min(bytes_left / *bytes_per_s_, kForeseenSecondsMax)));
    } else {
      throttle_.SetRate(ScrubRate(bytes_left, Clock::now() - began, interval_));
    }
    Check(copy);
    bytes_left -= cost_bytes;
    CheckSuspects();
  }
  pass_due_ = Deadline::max();
  ++passes_;
}

Duration Scrubber::lateness() const {
  const Duration late = std::max(Clock::now(), pass_ends_earliest_.load()) - pass_due_.load();
  return late > std::max(kLatenessMin, interval_ / 10) ? late : Duration();
}

Result<std::vector<std::pair<Scrubber::Copy, uint64_t>>> Scrubber::ListCopies() {
  std::vector<std::pair<Copy, uint64_t>> copies;
  LACUNA_ASSIGN(const auto tables, store_.Tables());
  for (const std::string& table : tables) {
    LACUNA_ASSIGN(const auto stored, store_.List(table));
    for (const BlobStore::Stored& copy : stored) {
      copies.emplace_back(Copy(table, copy.id), std::max(copy.size, kLeastCostBytes));
    }
  }
  return copies;
}

void Scrubber::CheckSuspects() {
  MutexLock lock(mutex_);
  const std::set<Copy> suspects = std::exchange(suspects_, {});
  lock.unlock();
  for (const Copy& copy : suspects) Check(copy, /*is_suspect=*/true);
}

void Scrubber::Check(const Copy& copy, bool is_suspect) {
  // Failing to open a copy, as for want of descriptors, says nothing about its bytes.
  const auto open = store_.OpenBlob(copy.first, copy.second);
  if (bucket_ != nullptr && copy.second.kind == BlobKind::kFile && !(open && is_suspect)) {
    bucket_->Scrub({copy.first, copy.second.digest}, is_suspect);
  }
  if (!open) {
    if (open.error().code != Code::kMissing) spdlog::warn("can't scrub: {}", open.error().message);
    return;
  }
  const Status status = Reread(**open, copy.second);
  if (!status && !stop_.stop_requested())
    store_.MarkDamaged(copy.first, copy.second, status.error());
}

Status Scrubber::Reread(const BlobStore::OpenFile& open, const BlobId& blob) {
  if (blob.kind == BlobKind::kPage) {
    LACUNA_TRY(throttle_.Spend(std::max(open.size, kLeastCostBytes)));
    return ReadChecked(open, blob).status();
  }
  const format::ByteSource source{open.size, [&](uint64_t offset, std::span<char> out) -> Status {
                                    LACUNA_TRY(throttle_.Spend(out.size()));
                                    return open.file->Read(offset, out);
                                  }};
  return format::CheckFile(source, blob.digest).status();
}

}  // namespace lacuna::origin
