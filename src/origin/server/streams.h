// Serves hosts' streams (net/frames/message.h): it tells them of new heads, sends them the frames
// of live tables or gives them relays, and answers their subscriptions' head checks.
#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <thread>

#include "base/mutex.h"
#include "base/thread_pool.h"
#include "net/frames/link.h"
#include "net/frames/relay_tree.h"
#include "net/frames/window.h"
#include "origin/core.h"
#include "origin/server/frame_maker.h"

namespace lacuna::origin {

// Thread-safe. All is in memory: a host repeats its wishes on each new stream. A stream costs a
// connection and no thread. The server must have stopped before this is destroyed.
class Streams {
 public:
  explicit Streams(Core& core);
  Streams(const Streams&) = delete;
  Streams& operator=(const Streams&) = delete;
  ~Streams();

  // It checks the grants itself. Every byte that it sends goes through `write`.
  net::Task<Status> Serve(net::AsyncExchange& exchange, net::frames::Write write);
  // Call it whenever the ledger may have changed. If it has not, this costs next to nothing.
  void LookAtHeads();

  FrameMaker& maker() { return maker_; }
  size_t open() const {
    const MutexLock lock(mutex_);
    return sessions_.size();
  }
  uint64_t head_checks() const { return head_checks_; }
  uint64_t frames_sent() const { return frames_sent_; }

 private:
  class Session;

  struct Table {
    std::set<Session*> listeners;
    size_t frame_listeners = 0;
    std::map<std::string, size_t> columns;                // How many of those want each.
    std::map<std::string, net::frames::RelayTree> trees;  // By site.
    std::optional<format::Token> framed;                  // The last version that has a frame.
    bool is_framing = false;
  };

  // Fails if this origin must not tell hosts of heads.
  Status NoteFitness();
  void Watch(const std::stop_token& stop);
  void TidyLocked(Deadline now) LACUNA_REQUIRES(mutex_);
  void StartFramingLocked(const std::string& name, Table& table) LACUNA_REQUIRES(mutex_);
  void MakeFrames(const std::string& name);
  void TellMovedLocked(const std::string& name, net::frames::RelayTree& tree)
      LACUNA_REQUIRES(mutex_);

  Core& core_;
  FrameMaker maker_;
  std::atomic<uint64_t> changes_seen_;
  // Since when this origin has lacked the catalog, or has been forgotten. It then tells no heads.
  std::atomic<Deadline> cut_off_since_ = Deadline::max();
  std::atomic<uint64_t> head_checks_ = 0;
  std::atomic<uint64_t> frames_sent_ = 0;

  mutable Mutex mutex_;
  std::condition_variable_any framing_began_;
  net::frames::Window window_ LACUNA_GUARDED_BY(mutex_);
  std::map<std::string, Table> tables_ LACUNA_GUARDED_BY(mutex_);
  std::map<net::frames::RelayTree::Member, Session*> sessions_ LACUNA_GUARDED_BY(mutex_);
  std::map<std::string, size_t> hosts_by_site_ LACUNA_GUARDED_BY(mutex_);  // Without origins.
  uint64_t sessions_begun_ LACUNA_GUARDED_BY(mutex_) = 0;
  size_t frame_wishes_ LACUNA_GUARDED_BY(mutex_) = 0;

  ThreadPool framers_;
  std::jthread watcher_;
};

}  // namespace lacuna::origin
