// The daemon, as a worker's threads see it.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/file.h"
#include "base/mutex.h"
#include "base/result.h"
#include "host/worker/link.h"

namespace lacuna::host {

// Thread-safe. If the daemon has gone, every call ends the process.
class Daemon {
 public:
  explicit Daemon(WorkerLink& link) : link_(link) {}

  // Waits for the reply, and returns what follows its Status.
  Result<std::string> Call(Kind kind, std::string_view body = {});
  // Those that came before the reply to a call.
  std::vector<net::Socket> TakeSockets(uint64_t tag = 0);
  // A kOpenFile.
  Result<std::unique_ptr<File>> AskForFile();
  // A call whose reply is not needed. It leaves with the next message that can't wait.
  void Note(Kind kind, std::string_view body, uint64_t tag = 0);
  // The same for a body in parts, which leaves at once if there are several.
  void Note(Kind kind, std::span<const std::string_view> parts, uint64_t tag);
  // The same, but it leaves at once.
  void Tell(Kind kind, std::string_view body = {});
  // Waits for the next job. Its inputs are yet to be received.
  Job BeginJob();
  // Sends kDone, unless that has been done. Until the next job, notes are then dropped.
  void EndJob(std::string_view body);
  // The next message. No call may be running.
  Message Receive();

 private:
  uint64_t NextTag();
  Result<std::string> Call(Kind kind, uint64_t tag, std::string_view body);

  WorkerLink& link_;
  // An engine's thread may let go of a fill just as the job ends. Its note must not reach the next.
  Mutex job_mutex_;
  bool in_job_ LACUNA_GUARDED_BY(job_mutex_) = false;

  Mutex mutex_;
  std::condition_variable replied_;
  uint64_t last_tag_ LACUNA_GUARDED_BY(mutex_) = 0;
  // One of the threads that wait receives for all.
  bool receiving_ LACUNA_GUARDED_BY(mutex_) = false;
  std::map<uint64_t, std::string> replies_ LACUNA_GUARDED_BY(mutex_);
  // By the tag of their kSockets.
  std::map<uint64_t, std::vector<net::Socket>> sockets_ LACUNA_GUARDED_BY(mutex_);
};

[[noreturn]] void EndWithoutDaemon();

}  // namespace lacuna::host
