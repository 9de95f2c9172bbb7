// The event loops on which a server writes its large replies. Each starts when it is first of use.
#pragma once

#include <cstddef>
#include <memory>
#include <vector>

#include "base/mutex.h"
#include "net/transport/task.h"

namespace lacuna::net {

// Thread-safe. Destroying it waits for the tasks that its threads still run.
class BulkThreads {
 public:
  explicit BulkThreads(size_t threads_max);
  BulkThreads(const BulkThreads&) = delete;
  BulkThreads& operator=(const BulkThreads&) = delete;
  ~BulkThreads();

  // The executor of the thread with the fewest borrowers. Null if there is no thread to be had.
  std::shared_ptr<const Executor> Borrow();

 private:
  struct Loop;

  const size_t threads_max_;
  Mutex mutex_;
  std::vector<std::unique_ptr<Loop>> loops_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::net
