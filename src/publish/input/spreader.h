// `publish --spread`: tells the origins of each staged file, so that followers can start on it.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/executor.h"
#include "base/hash.h"
#include "base/mutex.h"
#include "net/tier.h"
#include "publish/input/staged_file.h"

namespace lacuna::net {
class NoticeLink;
}  // namespace lacuna::net

namespace lacuna::publish {

// Thread-safe. It works in the background, and no failure of its own fails the publish.
class Spreader {
 public:
  // What the commit will remove, so that hosts can tell a rewrite of their rows from new ones.
  struct Replaced {
    std::vector<Digest> files;
    bool all = false;
  };

  // `fits` says whether the table can take a file. It is called from several threads.
  Spreader(net::Tier& tier, std::string table, Replaced replaced,
           std::function<bool(const StagedFile&)> fits);
  Spreader(const Spreader&) = delete;
  Spreader& operator=(const Spreader&) = delete;
  // Ends the spread, after the commit or instead of it. It waits only briefly for the origins.
  ~Spreader();

  // Files that upload side by side all arrive at the end, when it is too late to spread them. So
  // each upload waits for a turn, which lasts until the result is destroyed.
  std::shared_ptr<void> AwaitUploadTurn(uint64_t bytes, uint64_t total_bytes);
  // The file is on the origins.
  void Add(const StagedFile& file);
  // Waits until the followers have what they want of the files. Returns how many still don't.
  uint64_t Hold(Duration wait_max);
  // Another command will commit, so the spread lasts until the table's next commit, or an hour.
  void LeaveOpen();

 private:
  struct State;

  // The one part of the state that is thread-safe by itself.
  net::NoticeLink& link() const LACUNA_UNCHECKED;
  void Run(const std::stop_token& stop);
  void Tell(const net::Address& origin, size_t place, const std::stop_token& stop);

  const std::function<bool(const StagedFile&)> fits_;
  Mutex mutex_;
  std::condition_variable_any changed_;
  const std::unique_ptr<State> state_ LACUNA_PT_GUARDED_BY(mutex_);
  std::optional<BackgroundJob> job_;
};

}  // namespace lacuna::publish
