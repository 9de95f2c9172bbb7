// Work that a query leaves behind, because its answer does not depend on it.
#pragma once

#include <deque>
#include <functional>

#include "base/mutex.h"
#include "base/thread_pool.h"

namespace lacuna::mirror {

// Thread-safe. An errand may never run: if too many are waiting, or when this is destroyed.
class Errands {
 public:
  // Without `background`, errands wait for Finish.
  explicit Errands(bool background) : background_(background) {}

  void Add(std::function<void()> errand);
  // Returns once those added so far have run, and have let go of what they held. False if
  // none was waiting.
  bool Finish();

 private:
  bool RunOne();

  const bool background_;
  Mutex running_mutex_;
  Mutex mutex_;
  std::deque<std::function<void()>> waiting_ LACUNA_GUARDED_BY(mutex_);
  ThreadPool thread_{1};
};

}  // namespace lacuna::mirror
