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
// After a pointer whose target is touched only with the mutex held.
#define LACUNA_PT_GUARDED_BY(mutex) LACUNA_ANALYSED(pt_guarded_by(mutex))
// After the parameters of a function or lambda whose caller holds the mutex.
#define LACUNA_REQUIRES(mutex) LACUNA_ANALYSED(requires_capability(mutex))
// After the parameters of a function that the analysis can't follow. Say why it is safe.
#define LACUNA_UNCHECKED LACUNA_ANALYSED(no_thread_safety_analysis)

namespace lacuna {

class LACUNA_ANALYSED(capability("mutex")) Mutex {
 public:
  void lock() LACUNA_ANALYSED(acquire_capability()) { mutex_.lock(); }
  void unlock() LACUNA_ANALYSED(release_capability()) { mutex_.unlock(); }
  bool try_lock() LACUNA_ANALYSED(try_acquire_capability(true)) { return mutex_.try_lock(); }

 private:
  friend class MutexLock;

  std::mutex mutex_;
};

// As std::unique_lock. Wait on it with std::condition_variable_any, or on native().
class LACUNA_ANALYSED(scoped_lockable) MutexLock {
 public:
  explicit MutexLock(Mutex& mutex) LACUNA_ANALYSED(acquire_capability(mutex))
      : lock_(mutex.mutex_) {}
  // Takes over a lock that try_lock() got.
  MutexLock(Mutex& mutex, std::adopt_lock_t adopt) LACUNA_REQUIRES(mutex)
      : lock_(mutex.mutex_, adopt) {}
  MutexLock(const MutexLock&) = delete;
  MutexLock& operator=(const MutexLock&) = delete;
  ~MutexLock() LACUNA_ANALYSED(release_capability()) = default;

  void lock() LACUNA_ANALYSED(acquire_capability()) { lock_.lock(); }
  void unlock() LACUNA_ANALYSED(release_capability()) { lock_.unlock(); }
  // Only for std::condition_variable.
  std::unique_lock<std::mutex>& native() { return lock_; }

 private:
  std::unique_lock<std::mutex> lock_;
};

}  // namespace lacuna
