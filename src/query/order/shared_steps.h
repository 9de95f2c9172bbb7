// A list of steps that the threads which need them done take in turn.
#pragma once

#include <condition_variable>
#include <cstddef>
#include <exception>
#include <functional>
#include <set>

#include "base/mutex.h"

namespace lacuna::query {

// Thread-safe. Steps are numbered from 0, and each is run once.
class SharedSteps {
 public:
  // Returns once all before `end` are done, or throws what any step threw. While others finish
  // those, it may run later ones, up to `spare_end`. It never waits for a step that has not begun.
  void Reach(size_t end, size_t spare_end, const std::function<void(size_t)>& run);

 private:
  Mutex mutex_;
  std::condition_variable changed_;
  size_t next_ LACUNA_GUARDED_BY(mutex_) = 0;
  std::set<size_t> running_ LACUNA_GUARDED_BY(mutex_);
  std::exception_ptr failure_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::query
