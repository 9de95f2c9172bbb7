// A mutex that clang's thread-safety analysis understands. `make lint` runs the analysis.
#pragma once

#include <mutex>

#ifdef __clang__
#define LACUNA_ANALYSED(...) __attribute__((__VA_ARGS__))
#else
#define LACUNA_ANALYSED(...)
#endif
// After a member that is touched only with the mutex held.
#define LACUNA_GUARDED_BY(mutex) LACUNA_ANALYSED(guarded_by(mutex))
// After the parameters of a function or lambda whose caller holds the mutex.
#define LACUNA_REQUIRES(mutex) LACUNA_ANALYSED(requires_capability(mutex))

namespace lacuna {

class LACUNA_ANALYSED(capability("mutex")) Mutex {
 public:
  void lock() LACUNA_ANALYSED(acquire_capability()) { mutex_.lock(); }
  void unlock() LACUNA_ANALYSED(release_capability()) { mutex_.unlock(); }

 private:
  friend class MutexLock;

  std::mutex mutex_;
};

// As std::unique_lock. Wait on it with std::condition_variable_any.
class LACUNA_ANALYSED(scoped_lockable) MutexLock {
 public:
  explicit MutexLock(Mutex& mutex) LACUNA_ANALYSED(acquire_capability(mutex))
      : lock_(mutex.mutex_) {}
  MutexLock(const MutexLock&) = delete;
  MutexLock& operator=(const MutexLock&) = delete;
  ~MutexLock() LACUNA_ANALYSED(release_capability()) = default;

  void lock() LACUNA_ANALYSED(acquire_capability()) { lock_.lock(); }
  void unlock() LACUNA_ANALYSED(release_capability()) { lock_.unlock(); }

 private:
  std::unique_lock<std::mutex> lock_;
};

}  // namespace lacuna
