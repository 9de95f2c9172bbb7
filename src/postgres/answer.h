// One query's answer, taken from the host no faster than the client reads it.
#pragma once

#include <arrow/type_fwd.h>

#include <chrono>
#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string_view>
#include <thread>

#include "base/mutex.h"
#include "base/result.h"
#include "host/json.h"

namespace lacuna::postgres {

struct HostRequest {
  std::string_view call;
  host::Json body;
  std::function<void(const host::Json& head)> on_head;
  std::function<Status(std::string_view piece)> on_data;
  std::stop_token stop;
};
// Makes a call of docs/host-api.md, and returns its reply's last frame. Thread-safe.
using CallHost = std::function<Result<host::Json>(HostRequest)>;

// Asked several times a second during a wait. An error ends the wait.
using Patience = std::function<Status()>;
inline constexpr std::chrono::milliseconds kPatienceInterval(50);

// For one thread. Destroying it cancels the query.
class Answer {
 public:
  // Returns once the schema is known.
  static Result<std::unique_ptr<Answer>> Start(const CallHost& call_host, host::Json request,
                                               const Patience& patience);
  // One that needs no host.
  static std::unique_ptr<Answer> Of(std::shared_ptr<arrow::RecordBatch> rows);
  ~Answer();

  const arrow::Schema& schema() const { return *schema_; }
  // The token of each table, and of each TABLE@VERSION that the SQL names.
  const host::Json& names() const { return names_; }
  const std::string& definitions() const { return definitions_; }  // Empty if it used none.
  // The tokens, separated by spaces, but only the first time.
  std::optional<std::string> TakeVersions();

  // At most `rows_max` rows, or null once the host has confirmed the end.
  Result<std::shared_ptr<arrow::RecordBatch>> Next(int64_t rows_max, const Patience& patience);
  // Rows that were taken have not reached the client, so none may follow them.
  void Abandon() { abandoned_ = true; }

 private:
  class Batches;
  Answer() = default;

  void Receive(const CallHost& call_host, host::Json request, const std::stop_token& stop);
  Status Wait(MutexLock& lock, const Patience& patience, const std::function<bool()>& ready);

  Mutex mutex_;
  std::condition_variable_any changed_;
  // These three never change once Start has returned.
  std::shared_ptr<arrow::Schema> schema_;
  host::Json versions_ = host::Json::object();
  host::Json names_ = host::Json::object();
  std::string definitions_;
  bool versions_taken_ = false;
  bool abandoned_ = false;
  std::deque<std::shared_ptr<arrow::RecordBatch>> batches_ LACUNA_GUARDED_BY(mutex_);
  std::optional<Status> end_ LACUNA_GUARDED_BY(mutex_);
  std::jthread receiver_;
};

}  // namespace lacuna::postgres
