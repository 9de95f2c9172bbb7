#include "origin/upkeep/scrubber.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <random>

#include "format/file_check.h"

namespace lacuna::origin {
namespace {

constexpr size_t kSuspectsMax = 1024;
constexpr uint64_t kLeastCostBytes = 16 << 10;  // Stands for the seek that a small page costs.

}  // namespace

Scrubber::Scrubber(BlobStore& store, const Options& options, std::stop_token stop)
    : store_(store),
      interval_(options.scrub_interval),
      stop_(std::move(stop)),
      throttle_(options.scrub_bytes_per_s, stop_) {}

void Scrubber::Suspect(const std::string& table, std::span<const BlobId> blobs) {
  const MutexLock lock(mutex_);
  for (const BlobId& blob : blobs) {
    if (suspects_.size() < kSuspectsMax) suspects_.emplace(table, blob);
  }
}

void Scrubber::Tick() {
  CheckSuspects();
  if (Clock::now() < next_pass_) return;
  next_pass_ = After(interval_);
  auto copies = ListCopies();
  if (!copies) {
    spdlog::warn("can't scrub: {}", copies.error().message);
    return;
  }
  // So that an origin which restarts often does not always check the same ones.
  std::ranges::shuffle(*copies, std::mt19937_64(std::random_device()()));
  for (const Copy& copy : *copies) {
    if (stop_.stop_requested()) return;
    Check(copy);
    CheckSuspects();
  }
}

Result<std::vector<Scrubber::Copy>> Scrubber::ListCopies() {
  std::vector<Copy> copies;
  LACUNA_ASSIGN(const auto tables, store_.Tables());
  for (const std::string& table : tables) {
    LACUNA_ASSIGN(const auto stored, store_.List(table));
    for (const BlobStore::Stored& copy : stored) copies.emplace_back(table, copy.id);
  }
  return copies;
}

void Scrubber::CheckSuspects() {
  MutexLock lock(mutex_);
  const std::set<Copy> suspects = std::exchange(suspects_, {});
  lock.unlock();
  for (const Copy& copy : suspects) Check(copy);
}

void Scrubber::Check(const Copy& copy) {
  // Failing to open a copy, as for want of descriptors, says nothing about its bytes.
  const auto open = store_.OpenBlob(copy.first, copy.second);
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
