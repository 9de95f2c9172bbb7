#include "query/scan/side_tasks.h"

#include <atomic>
#include <exception>
#include <latch>
#include <vector>

#include "base/result.h"
#include "duckdb/parallel/task_executor.hpp"
#include "duckdb/parallel/task_scheduler.hpp"
#include "query/query_state.h"

namespace lacuna::query {
namespace {

class SideTask : public duck::BaseExecutorTask {
 public:
  SideTask(duck::TaskExecutor& owner, const std::function<void(size_t)>& run, size_t index)
      : BaseExecutorTask(owner), run_(run), index_(index) {
    made_.store(true);
  }
  void ExecuteTask() override {
    LACUNA_CHECK(made_.load());
    run_(index_);
  }

 private:
  const std::function<void(size_t)>& run_;
  const size_t index_;
  // The engine's queue hands the task to a thread. This shows that order to the sanitizer.
  std::atomic<bool> made_ = false;
};

}  // namespace

size_t ThreadsBesideEngine(duck::ClientContext& context) {
  if (QueryState::Of(context).mode == Mode::kPrecompute) return 1;
  return duck::TaskScheduler::GetScheduler(context).NumberOfThreads();
}

void RunSideTasks(duck::DatabaseInstance& database, size_t count,
                  const std::function<void(size_t)>& task) {
  std::latch done(static_cast<std::ptrdiff_t>(count));
  std::vector<std::exception_ptr> thrown(count);
  const std::function<void(size_t)> run = [&](size_t i) {
    try {
      task(i);
    } catch (...) {
      thrown[i] = std::current_exception();
    }
    done.count_down();
  };
  duck::TaskExecutor executor(database.GetScheduler());
  for (size_t i = 0; i < count; ++i) {
    executor.ScheduleTask(duck::make_uniq<SideTask>(executor, run, i));
  }
  for (duck::shared_ptr<duck::Task> next; executor.GetTask(next);) {
    next->Execute(duck::TaskExecutionMode::PROCESS_ALL);
  }
  // The executor's own wait spins, and a task may be waiting for a damaged chunk's refetch.
  done.wait();
  executor.WorkOnTasks();
  for (const std::exception_ptr& exception : thrown) {
    if (exception) std::rethrow_exception(exception);
  }
}

}  // namespace lacuna::query
