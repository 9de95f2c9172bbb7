#include "base/executor.h"

#include <gmock/gmock.h>
#include <pthread.h>

#include <atomic>
#include <future>
#include <latch>

#include "base/clock.h"
#include "base/parallel.h"
#include "base/result_testing.h"
#include "base/thread_pool.h"

namespace lacuna {
namespace {

using namespace std::chrono_literals;

// No thread can start while this exists, since no stack of that size can be mapped.
class NoMoreThreads {
 public:
  NoMoreThreads() {
    ::pthread_getattr_default_np(&usual_);
    pthread_attr_t huge;
    ::pthread_attr_init(&huge);
    ::pthread_attr_setstacksize(&huge, size_t{1} << 60U);
    ::pthread_setattr_default_np(&huge);
    ::pthread_attr_destroy(&huge);
  }
  NoMoreThreads(const NoMoreThreads&) = delete;
  NoMoreThreads& operator=(const NoMoreThreads&) = delete;
  ~NoMoreThreads() {
    ::pthread_setattr_default_np(&usual_);
    ::pthread_attr_destroy(&usual_);
  }

 private:
  pthread_attr_t usual_{};
};

TEST(Executor, WithNoThreadToBeHadJobsWaitAndLoopsRunOnTheirCaller) {
  constexpr int kJobs = 100;  // More than earlier tests can have left idle.
  std::latch all_running(kJobs + 1);
  std::atomic<int> started = 0;
  ThreadPool pool(kJobs);
  const auto job = [&] {
    ++started;
    all_running.arrive_and_wait();
  };
  pool.Run(job);
  {
    const NoMoreThreads famine;
    for (int i = 1; i < kJobs; ++i) pool.Run(job);
    size_t sum = 0;
    EXPECT_OK(ParallelFor(100, 8, [&](size_t index) {
      sum += index;
      return Status();
    }));
    EXPECT_EQ(sum, 4950U);
    EXPECT_EQ(BackgroundValue<int>([] { return 7; }).Take(), 7);
    const BackgroundJob never([](const std::stop_token&) { ADD_FAILURE(); });
    EXPECT_LT(started, kJobs);
  }
  all_running.arrive_and_wait();
}

TEST(BackgroundJob, IsStoppedAndAwaited) {
  std::promise<void> started;
  bool ended = false;
  {
    const BackgroundJob job([&](const std::stop_token& stop) {
      started.set_value();
      ended = !SleepFor(1h, stop);
    });
    started.get_future().wait();
  }
  EXPECT_TRUE(ended);
}

}  // namespace
}  // namespace lacuna
