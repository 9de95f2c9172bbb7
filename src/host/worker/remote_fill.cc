#include "host/worker/remote_fill.h"

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <map>
#include <set>
#include <utility>

#include "base/clock.h"
#include "base/mutex.h"
#include "mirror/store/presence.h"

namespace lacuna::host {
namespace {

// How long a scan may go on after its versions have been found not to be the latest.
constexpr Duration kGuessCheckInterval = std::chrono::milliseconds(5);

class RemoteFill final : public fill::Fill {
 public:
  RemoteFill(Daemon daemon, ChunkReader& chunks, std::vector<format::FileChunks> needs,
             ByteReader started, const std::stop_token& stop)
      : daemon_(daemon),
        chunks_(chunks),
        needs_(std::move(needs)),
        name_(started.Raw(sizeof(uint64_t))),
        progress_{.chunks_missing = started.U64()},
        all_arrived_(progress_.chunks_missing == 0),
        abandon_(stop, [this] { daemon_.Tell(Kind::kAbandon); }) {
    while (!started.rest().empty()) {
      const std::pair chunk{started.U64(), started.U32()};
      borrowed_[chunk] = {std::string(started.String()), started.U64()};
    }
  }
  RemoteFill(const RemoteFill&) = delete;
  RemoteFill& operator=(const RemoteFill&) = delete;
  ~RemoteFill() override {
    if (progress_.chunks_missing == 0) {
      daemon_.Note(Kind::kDropFill, name_);
    } else {
      daemon_.Tell(Kind::kDropFill, name_);  // The next fill may be waiting for its room.
    }
  }

  Status Read(size_t file, uint32_t chunk, std::span<char> buffer) override {
    const format::FileChunks& need = needs_.at(file);
    LACUNA_CHECK(std::ranges::binary_search(need.chunks, chunk));
    if (buffer.empty()) return {};
    LACUNA_TRY(CheckGuess());
    if (progress_.chunks_missing > 0) {
      const std::pair row_group(file, chunk / need.footer->leaf_count());
      MutexLock lock(mutex_);
      LACUNA_TRY(Await(lock, [&]() LACUNA_REQUIRES(mutex_) {
        return all_arrived_ || complete_.contains(row_group);
      }));
    }
    const format::Chunk wanted = need.footer->chunk(chunk);
    const bool read = chunks_.Read(PlaceOf(file, chunk, wanted.offset), wanted, buffer);
    return read ? Status() : ReadThroughDaemon(file, chunk, buffer);
  }

  Result<std::optional<fill::RowGroupRef>> NextComplete() override {
    MutexLock lock(mutex_);
    LACUNA_TRY(
        Await(lock, [&]() LACUNA_REQUIRES(mutex_) { return all_listed_ || !unreported_.empty(); }));
    if (unreported_.empty()) return std::nullopt;
    const fill::RowGroupRef next = unreported_.front();
    unreported_.pop_front();
    return next;
  }

  fill::FillProgress Progress() const override { return progress_; }

  Status Finish() override {
    MutexLock lock(mutex_);
    LACUNA_TRY(Await(lock, [&]() LACUNA_REQUIRES(mutex_) { return all_arrived_; }));
    lock.unlock();
    if (progress_.chunks_missing > 0) return daemon_.Call(Kind::kFinish, name_).status();
    daemon_.Note(Kind::kFinish, name_);
    return {};
  }

 private:
  mirror::Location PlaceOf(size_t file, uint32_t chunk, uint64_t source_offset) const {
    if (const auto lender = borrowed_.find({file, chunk}); lender != borrowed_.end())
      return lender->second;
    const auto segment = borrowed_.find({file, fill::BorrowedChunk::kWholeFile});
    if (segment != borrowed_.end())
      return {segment->second.file_name, segment->second.offset + source_offset};
    return {mirror::FileName{needs_[file].table, needs_[file].footer->id()}.ToString(),
            source_offset};
  }

  // A scan of held chunks has no other reason to call the daemon. One thread asks for all.
  Status CheckGuess() {
    Deadline due = next_guess_check_;
    if (Clock::now() < due || !next_guess_check_.compare_exchange_strong(due, Deadline::max())) {
      return {};
    }
    LACUNA_ASSIGN(const std::string vouched, daemon_.Call(Kind::kIsVouched));
    if (ByteReader(vouched).U8() == 0) next_guess_check_ = After(kGuessCheckInterval);
    return {};
  }

  Status ReadThroughDaemon(size_t file, uint32_t chunk, std::span<char> buffer) {
    ByteWriter out;
    out.Raw(name_);
    out.U64(file);
    out.U32(chunk);
    LACUNA_ASSIGN(const std::string bytes, daemon_.Call(Kind::kRead, out.view()));
    bytes.copy(buffer.data(), buffer.size());
    if (IsChunk(needs_[file].footer->chunk(chunk), buffer)) return {};
    return format::ChunkMismatch(*needs_[file].footer, chunk);
  }

  // One of the threads that wait asks for all of them.
  // It unlocks `lock` only while it asks the daemon.
  template <typename Ready>
  Status Await(MutexLock& lock, const Ready& ready) LACUNA_REQUIRES(mutex_) LACUNA_UNCHECKED {
    while (status_.ok() && !ready()) {
      if (std::exchange(asking_, true)) {
        answered_.wait(lock.native());
        continue;
      }
      lock.unlock();
      const Result<std::string> reply = daemon_.Call(Kind::kTakeComplete, name_);
      lock.lock();
      status_ = reply.status();
      if (reply.ok()) NoteCompleteLocked(ByteReader(*reply));
      asking_ = false;
      answered_.notify_all();
    }
    return status_;
  }

  void NoteCompleteLocked(ByteReader in) LACUNA_REQUIRES(mutex_) {
    all_arrived_ = in.U8() == 1;
    all_listed_ = in.done();
    while (!in.rest().empty()) {
      const fill::RowGroupRef row_group{in.U64(), in.U32()};
      complete_.emplace(row_group.file, row_group.row_group);
      unreported_.push_back(row_group);
    }
  }

  Daemon daemon_;  // A copy, since the fill's destructor may run during a later job.
  ChunkReader& chunks_;
  const std::vector<format::FileChunks> needs_;
  const std::string name_;  // in messages
  const fill::FillProgress progress_;
  std::map<std::pair<size_t, uint32_t>, mirror::Location> borrowed_;
  std::atomic<Deadline> next_guess_check_ = After(kGuessCheckInterval);

  Mutex mutex_;
  std::condition_variable answered_;
  Status status_ LACUNA_GUARDED_BY(mutex_);
  bool asking_ LACUNA_GUARDED_BY(mutex_) = false;
  bool all_arrived_ LACUNA_GUARDED_BY(mutex_);
  bool all_listed_ LACUNA_GUARDED_BY(mutex_) = false;
  std::set<std::pair<size_t, uint32_t>> complete_ LACUNA_GUARDED_BY(mutex_);
  std::deque<fill::RowGroupRef> unreported_ LACUNA_GUARDED_BY(mutex_);

  const std::stop_callback<std::function<void()>> abandon_;
};

}  // namespace

Result<std::unique_ptr<fill::Fill>> StartRemoteFill(Daemon& daemon, ChunkReader& chunks,
                                                    std::vector<format::FileChunks> needs,
                                                    const std::stop_token& stop) {
  ByteWriter out;
  WriteNeeds(needs, out);
  LACUNA_ASSIGN(const std::string started, daemon.Call(Kind::kStartFill, out.view()));
  return std::make_unique<RemoteFill>(daemon, chunks, std::move(needs), ByteReader(started), stop);
}

}  // namespace lacuna::host
