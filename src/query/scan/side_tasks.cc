#include "query/scan/side_tasks.h"

#include "duckdb/parallel/task_executor.hpp"

namespace lacuna::query {
namespace {

class SideTask : public duck::BaseExecutorTask {
 public:
  SideTask(duck::TaskExecutor& owner, const std::function<void(size_t)>& task, size_t index)
      : BaseExecutorTask(owner), task_(task), index_(index) {}
  void ExecuteTask() override { task_(index_); }

 private:
  const std::function<void(size_t)>& task_;
  const size_t index_;
};

}  // namespace

void RunSideTasks(duck::DatabaseInstance& database, size_t count,
                  const std::function<void(size_t)>& task) {
  if (count == 0) return;
  duck::TaskExecutor executor(database.GetScheduler());
  for (size_t i = 0; i < count; ++i) {
    executor.ScheduleTask(duck::make_uniq<SideTask>(executor, task, i));
  }
  executor.WorkOnTasks();
}

}  // namespace lacuna::query
