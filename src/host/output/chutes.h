// A large answer's way from a worker's threads to its client's, past the daemon.
//
// A *chute* is a socket on which the client asks for one parcel at a time. Rows that it does not
// take promptly are given back, to go through the daemon, which can spool them and free the worker.
#pragma once

#include <arrow/type_fwd.h>

#include <condition_variable>
#include <cstdint>
#include <deque>
#include <memory>
#include <vector>

#include "base/executor.h"
#include "base/mutex.h"
#include "net/transport/socket.h"

namespace lacuna::host {

// For one thread, and has one more for each socket.
class Chutes {
 public:
  struct Rows {
    uint64_t first_row = 0;
    std::shared_ptr<arrow::RecordBatch> batch;
    uint64_t bytes = 0;
  };

  // A parcel ends with the batch that takes it to `parcel_bytes`.
  Chutes(std::vector<net::Socket> sockets, uint64_t parcel_bytes);
  Chutes(const Chutes&) = delete;
  Chutes& operator=(const Chutes&) = delete;
  // Cuts the parcels that are on their way.
  ~Chutes();

  // Whether Add would wait for the client.
  bool IsFull() const;
  uint64_t bytes_sent() const;
  // Add rows in their order. Each is either sent in a whole parcel or returned, by this call or a
  // later one, and never both.
  [[nodiscard]] std::vector<Rows> Add(Rows rows);
  [[nodiscard]] std::vector<Rows> Finish();

 private:
  void Serve(const net::Socket& socket);
  // Empty once the chutes are closing.
  std::vector<Rows> TakeParcel(uint64_t bytes);
  // Gives the queue back if the client takes nothing for a while.
  void AwaitQueue(MutexLock& lock, uint64_t bytes_max) LACUNA_REQUIRES(mutex_);

  const std::vector<net::Socket> sockets_;
  const uint64_t parcel_bytes_;
  const uint64_t queue_bytes_max_;

  mutable Mutex mutex_;
  std::condition_variable added_;
  std::condition_variable moved_;  // A parcel has begun or ended.
  std::deque<Rows> queue_ LACUNA_GUARDED_BY(mutex_);
  uint64_t queue_bytes_ LACUNA_GUARDED_BY(mutex_) = 0;
  std::vector<Rows> returned_ LACUNA_GUARDED_BY(mutex_);
  uint64_t bytes_sent_ LACUNA_GUARDED_BY(mutex_) = 0;
  size_t asking_ LACUNA_GUARDED_BY(mutex_) = 0;   // chutes on which the client waits
  size_t sending_ LACUNA_GUARDED_BY(mutex_) = 0;  // parcels
  bool is_client_away_ LACUNA_GUARDED_BY(mutex_) = false;
  bool is_closing_ LACUNA_GUARDED_BY(mutex_) = false;

  std::deque<BackgroundJob> threads_;
};

}  // namespace lacuna::host
