// Shares a fixed number of connections among downloads.
#pragma once

#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <set>

#include "base/mutex.h"

namespace lacuna::sync {

// The oldest download goes first. With equal shares all would end together, and the link would be
// idle while their files are decoded and uploaded. Thread-safe.
class Turns {
 public:
  explicit Turns(size_t at_once) : free_(at_once) {}

  // Waits for a turn, which lasts as long as the result. Downloads are numbered as they begin.
  [[nodiscard]] std::shared_ptr<void> Take(uint64_t download);
  size_t waiting() const;

 private:
  mutable Mutex mutex_;
  std::condition_variable_any changed_;
  size_t free_ LACUNA_GUARDED_BY(mutex_);
  std::multiset<uint64_t> waiting_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::sync
