#include "host/run/yielding_fill.h"

#include <algorithm>
#include <deque>
#include <mutex>
#include <optional>
#include <shared_mutex>
#include <utility>

namespace lacuna::host {

// A fill, and after that what is left to report of it.
class YieldingFills::Room {
 public:
  explicit Room(std::unique_ptr<fill::Fill> fill) : fill_(std::move(fill)) {}

  // Empty once the room is given up.
  template <typename Call>
  auto Use(const Call& call) -> std::optional<std::invoke_result_t<Call, fill::Fill&>> {
    const std::shared_lock using_it(use_mutex_);
    if (!fill_) return std::nullopt;
    return call(*fill_);
  }

  Status GiveUp() {
    // After this, no call waits for the network unless it has met damage.
    LACUNA_TRY(Use([](fill::Fill& fill) { return fill.Finish(); }).value_or(Status()));
    const std::scoped_lock unused(use_mutex_);
    if (!fill_) return {};
    LACUNA_ASSIGN(const std::vector<fill::RowGroupRef> complete, fill_->TakeComplete());
    const MutexLock lock(mutex_);
    unreported_.assign(complete.begin(), complete.end());
    progress_ = fill_->Progress();
    fill_.reset();
    return {};
  }

  std::optional<fill::RowGroupRef> NextUnreported() {
    const MutexLock lock(mutex_);
    if (unreported_.empty()) return std::nullopt;
    const fill::RowGroupRef next = unreported_.front();
    unreported_.pop_front();
    return next;
  }

  std::vector<fill::RowGroupRef> TakeUnreported() {
    const MutexLock lock(mutex_);
    const std::deque<fill::RowGroupRef> all = std::exchange(unreported_, {});
    return {all.begin(), all.end()};
  }

  fill::FillProgress last_progress() const {
    const MutexLock lock(mutex_);
    return progress_;
  }

 private:
  std::shared_mutex use_mutex_;
  std::unique_ptr<fill::Fill> fill_;

  mutable Mutex mutex_;
  std::deque<fill::RowGroupRef> unreported_ LACUNA_GUARDED_BY(mutex_);
  fill::FillProgress progress_ LACUNA_GUARDED_BY(mutex_);
};

class YieldingFills::YieldingFill final : public fill::Fill {
 public:
  YieldingFill(std::shared_ptr<Room> room, std::vector<format::FileChunks> needs,
               const Starter& start_brief, uint64_t brief_bytes_max)
      : room_(std::move(room)),
        needs_(std::move(needs)),
        start_brief_(start_brief),
        brief_bytes_max_(brief_bytes_max) {}

  Status Read(size_t file, uint32_t chunk, std::span<char> buffer) override {
    if (auto read = room_->Use([&](Fill& fill) { return fill.Read(file, chunk, buffer); })) {
      return *std::move(read);
    }
    LACUNA_ASSIGN(format::FileChunks part, PartFrom(file, chunk));
    LACUNA_ASSIGN(const std::unique_ptr<Fill> brief, start_brief_(std::move(part)));
    LACUNA_TRY(brief->Read(0, chunk, buffer));
    return brief->Finish();
  }

  Result<std::optional<fill::RowGroupRef>> NextComplete() override {
    if (auto next = room_->Use([](Fill& fill) { return fill.NextComplete(); })) return *next;
    return room_->NextUnreported();
  }

  Result<std::vector<fill::RowGroupRef>> TakeComplete() override {
    if (auto all = room_->Use([](Fill& fill) { return fill.TakeComplete(); })) return *all;
    return room_->TakeUnreported();
  }

  fill::FillProgress Progress() const override {
    const auto progress = room_->Use([](const Fill& fill) { return fill.Progress(); });
    return progress ? *progress : room_->last_progress();
  }

  std::vector<fill::BorrowedChunk> Borrowed() const override {
    return room_->Use([](const Fill& fill) { return fill.Borrowed(); })
        .value_or(std::vector<fill::BorrowedChunk>());
  }

  Status Finish() override {
    return room_->Use([](Fill& fill) { return fill.Finish(); }).value_or(Status());
  }

 private:
  Result<format::FileChunks> PartFrom(size_t file, uint32_t chunk) const {
    if (file >= needs_.size() || !std::ranges::binary_search(needs_[file].chunks, chunk)) {
      return Fail(Code::kInvalid, Reason::kChunkNotInFill,
                  "chunk {} of file {} is not in this fill", chunk, file);
    }
    const auto& [table, footer, chunks] = needs_[file];
    format::FileChunks part{table, footer, {}};
    uint64_t bytes = 0;
    for (auto next = std::ranges::lower_bound(chunks, chunk); next != chunks.end(); ++next) {
      bytes += footer->chunk_range(*next).length;
      if (!part.chunks.empty() && bytes > brief_bytes_max_) break;
      part.chunks.push_back(*next);
    }
    return part;
  }

  const std::shared_ptr<Room> room_;
  const std::vector<format::FileChunks> needs_;
  const Starter& start_brief_;
  const uint64_t brief_bytes_max_;
};

std::unique_ptr<fill::Fill> YieldingFills::Add(std::unique_ptr<fill::Fill> fill,
                                               std::vector<format::FileChunks> needs,
                                               uint64_t brief_bytes_max) {
  auto room = std::make_shared<Room>(std::move(fill));
  const MutexLock lock(mutex_);
  std::erase_if(rooms_, [](const auto& other) { return other.expired(); });
  rooms_.push_back(room);
  return std::make_unique<YieldingFill>(std::move(room), std::move(needs), start_brief_,
                                        brief_bytes_max);
}

bool YieldingFills::HaveRoom() {
  const MutexLock lock(mutex_);
  return std::ranges::any_of(rooms_, [](const auto& room) { return !room.expired(); });
}

Status YieldingFills::Yield() {
  MutexLock lock(mutex_);
  const std::vector<std::weak_ptr<Room>> rooms = std::exchange(rooms_, {});
  lock.unlock();
  for (const std::weak_ptr<Room>& known : rooms) {
    if (const std::shared_ptr<Room> room = known.lock()) LACUNA_TRY(room->GiveUp());
  }
  return {};
}

}  // namespace lacuna::host
