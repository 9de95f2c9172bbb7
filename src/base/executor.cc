#include "base/executor.h"

#include <pthread.h>

#include <algorithm>
#include <chrono>
#include <condition_variable>
#include <csignal>
#include <deque>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/executor_reserve.h"
#include "base/mutex.h"

namespace lacuna {
namespace {

constexpr Duration kIdleTimeMax = std::chrono::seconds(30);
constexpr Duration kRetryInterval = std::chrono::milliseconds(20);

bool StartThread(void* (*run)(void*), void* argument) {
  pthread_attr_t attributes;
  ::pthread_getattr_default_np(&attributes);
  ::pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
  // These are for whichever thread the program has chosen, perhaps later.
  sigset_t blocked;
  ::pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
  sigaddset(&blocked, SIGINT);
  sigaddset(&blocked, SIGTERM);
  ::pthread_attr_setsigmask_np(&attributes, &blocked);
  pthread_t thread{};
  const bool started = ::pthread_create(&thread, &attributes, run, argument) == 0;
  ::pthread_attr_destroy(&attributes);
  return started;
}

class Executor {
 public:
  void Run(std::function<void()> job) {
    const MutexLock lock(mutex_);
    jobs_.push_back(std::move(job));
    if (!minded_) minded_ = StartThread(Call<&Executor::Mind>, this);
    if (!StaffLocked()) short_of_threads_.notify_one();
  }

  bool Reserve(size_t count) {
    const MutexLock lock(mutex_);
    reserved_ = count;
    for (; threads_ < count; ++threads_, ++coming_) {
      if (!StartThread(Call<&Executor::Work>, this)) return false;
    }
    return true;
  }

 private:
  template <void (Executor::*Method)()>
  static void* Call(void* self) {
    (static_cast<Executor*>(self)->*Method)();
    return nullptr;
  }

  // Returns whether each waiting job now has a thread on its way.
  bool StaffLocked() LACUNA_REQUIRES(mutex_) {
    for (; coming_ < jobs_.size(); ++coming_) {
      if (!idle_.empty()) {
        idle_.back()->notify_one();
        idle_.pop_back();
      } else if (threads_ < kExecutorThreadsMax && StartThread(Call<&Executor::Work>, this)) {
        ++threads_;
      } else {
        return false;
      }
    }
    return true;
  }

  // Every running job may be waiting for one that has no thread, so somebody must keep trying.
  void Mind() {
    MutexLock lock(mutex_);
    while (true) {
      if (StaffLocked()) {
        short_of_threads_.wait(lock.native());
      } else {
        short_of_threads_.wait_for(lock.native(), kRetryInterval);
      }
    }
  }

  void Work() {
    std::condition_variable wake;
    MutexLock lock(mutex_);
    do {
      --coming_;
      while (!jobs_.empty()) {
        std::function<void()> job = std::move(jobs_.front());
        jobs_.pop_front();
        lock.unlock();
        std::exchange(job, nullptr)();
        lock.lock();
      }
      idle_.push_back(&wake);
      do {
        wake.wait_for(lock.native(), kIdleTimeMax);
      } while (threads_ <= reserved_ && std::ranges::find(idle_, &wake) != idle_.end());
    } while (std::erase(idle_, &wake) == 0);
    --threads_;
  }

  Mutex mutex_;
  std::condition_variable short_of_threads_;
  std::deque<std::function<void()>> jobs_ LACUNA_GUARDED_BY(mutex_);
  // The latest last, whose caches are still warm.
  std::vector<std::condition_variable*> idle_ LACUNA_GUARDED_BY(mutex_);
  size_t threads_ LACUNA_GUARDED_BY(mutex_) = 0;
  size_t reserved_ LACUNA_GUARDED_BY(mutex_) = 0;
  size_t coming_ LACUNA_GUARDED_BY(mutex_) = 0;  // woken or started, and yet to look for a job
  bool minded_ LACUNA_GUARDED_BY(mutex_) = false;
};

Executor& TheExecutor() {
  static auto* const executor = new Executor;  // NOLINT(*-owning-memory): its threads never end
  return *executor;
}

}  // namespace

void RunInBackground(std::function<void()> job) { TheExecutor().Run(std::move(job)); }

bool ReserveThreads(size_t count) { return TheExecutor().Reserve(count); }

struct BackgroundJob::State {
  std::stop_source stop;
  Mutex running;
};

BackgroundJob::BackgroundJob(std::function<void(const std::stop_token&)> job)
    : state_(std::make_shared<State>()) {
  RunInBackground([state = state_, job = std::move(job)] {
    const MutexLock lock(state->running);
    if (!state->stop.stop_requested()) job(state->stop.get_token());
  });
}

BackgroundJob::~BackgroundJob() {
  state_->stop.request_stop();
  const MutexLock ended(state_->running);
}

}  // namespace lacuna
