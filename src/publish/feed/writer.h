// The resident publisher behind `lacuna feed` and Python's writer. journal/channels.md gives the
// reasons.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "base/mutex.h"
#include "base/result.h"
#include "publish/feed/feeder.h"

namespace lacuna::publish {

struct WriterOptions {
  std::string channel;
  std::optional<Duration> keep_versions;  // See format::Live. The first commit sets it.
  bool take_over = false;                 // See Feeder.
  Duration room_wait{};  // For which opening the channel waits for origins that are full.
  // Of the batches that are not committed yet. A larger batch waits until it is the only one.
  uint64_t waiting_bytes_max = uint64_t{64} << 20;
  // Hears of each commit of batches, on the writer's thread. A failure ends the writer.
  std::function<Status(const net::Version&, std::optional<int64_t> offset)> on_commit;
  // If set, a batch that the table refuses ends the writer, with the error that this makes of the
  // cause. It is called on the writer's thread.
  std::function<Error(const Error&)> on_refusal;
};

// A batch of which the table has no row. The channel's offset does not pass it until a batch, which
// may be empty, is written with the same `offset`. A call that would need that ends the writer.
struct BadBatch {
  Error error;
  std::optional<int64_t> offset;
};

// For one thread. Its own thread commits whatever has been written, as soon as the commit before is
// confirmed. Once a call has failed, all do. Destroying it drops what is not committed.
class Writer {
 public:
  // No batch after a bad one is committed until a call has returned that.
  using Report = Result<std::optional<BadBatch>>;

  struct Progress {
    std::optional<net::Version> version;  // Empty until it has opened or fed the table.
    std::optional<int64_t> offset;
    bool is_flushed = false;
  };

  // Shuts out any other writer of the channel. See Feeder for what `table` must be.
  static Result<std::unique_ptr<Writer>> Open(Table& table, WriterOptions options,
                                              const Workspace& workspace);

  // Waits for room. If the table might refuse the batch for its columns, it waits for the verdict
  // too. It takes a good batch even when it reports an earlier one.
  Report Write(RowBatch batch);
  // For a bad batch that the caller could not even give to Write.
  void NoteBad(std::optional<int64_t> offset);
  // Waits until all is committed, a batch is bad, or the deadline has come.
  Report Flush(Deadline deadline = Deadline::max());
  // What is committed.
  Progress progress() const;
  // By the offset that the channel had when it was opened.
  Channel::Counts counted_at_first() const { return counted_at_first_; }

 private:
  struct Waiting {
    RowBatch batch;
    std::string schema;  // Its fingerprint.
    uint64_t bytes = 0;
    bool goes_alone = false;  // It was refused among others.
  };

  Writer(Table& table, WriterOptions options, const Workspace& workspace);

  std::optional<int64_t> LastOffset() const LACUNA_REQUIRES(mutex_);
  void NoteFeeder() LACUNA_REQUIRES(mutex_);
  bool FillsGap(const RowBatch& batch) const LACUNA_REQUIRES(mutex_);
  Status Check(const RowBatch& batch) const LACUNA_REQUIRES(mutex_);
  void OpenGap(std::optional<int64_t> offset, std::optional<int64_t> last) LACUNA_REQUIRES(mutex_);
  Status CheckPassesNoGap(std::optional<int64_t> offset) const LACUNA_REQUIRES(mutex_);
  // Whether nothing more can be committed without the caller.
  bool IsAtRest() const LACUNA_REQUIRES(mutex_);
  Report TakeReport() LACUNA_REQUIRES(mutex_);
  std::vector<RowBatch> NextGroup() const LACUNA_REQUIRES(mutex_);
  void Settle(size_t count, const Result<Feeder::Fed>& fed) LACUNA_REQUIRES(mutex_);
  void Run(const std::stop_token& stop);

  const WriterOptions options_;
  Channel::Counts counted_at_first_ = Channel::Counts::kUnknown;
  Feeder feeder_;  // The thread's, once that runs.

  mutable Mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<Waiting> waiting_ LACUNA_GUARDED_BY(mutex_);  // With those that are being committed.
  uint64_t waiting_bytes_ LACUNA_GUARDED_BY(mutex_) = 0;
  std::set<std::string> fitting_schemas_ LACUNA_GUARDED_BY(mutex_);
  Progress committed_ LACUNA_GUARDED_BY(mutex_);
  std::optional<BadBatch> unreported_ LACUNA_GUARDED_BY(mutex_);
  // For the offset of each bad batch that is not yet written again, the last that may be committed.
  std::map<std::optional<int64_t>, std::optional<int64_t>> gaps_ LACUNA_GUARDED_BY(mutex_);
  Status health_ LACUNA_GUARDED_BY(mutex_);

  std::jthread thread_;
};

}  // namespace lacuna::publish
