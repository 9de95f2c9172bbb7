// The daemon, as a worker's threads see it.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/file.h"
#include "base/mutex.h"
#include "base/result.h"
#include "host/worker/link.h"

namespace lacuna::host {

class DaemonLine;

// The daemon, for one job. The daemon takes whatever it receives to be about the job that runs now,
// but an engine's thread may still be destroying a part of an earlier one, such as a fill. So once
// its job has ended, a Daemon sends nothing: its notes are dropped, and its calls fail. An object
// that may outlive its job keeps a copy, which is valid for as long as the DaemonLine.
//
// Thread-safe. If the daemon has gone, every call ends the process.
class Daemon {
 public:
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
  // Sends kDone, unless that has been done.
  void EndJob(std::string_view body);
  // The job's next input. No call may be running.
  Message Receive();

 private:
  friend class DaemonLine;

  Daemon(DaemonLine& line, uint64_t job) : line_(&line), job_(job) {}

  Result<std::string> Call(Kind kind, uint64_t tag, std::string_view body);

  DaemonLine* line_;
  uint64_t job_;
};

// A worker's link to the daemon, which all its jobs use in turn. Thread-safe.
class DaemonLine {
 public:
  explicit DaemonLine(WorkerLink& link) : link_(link) {}

  // The next message. No call may be running.
  Message Receive();
  // The last job must have ended.
  Daemon BeginJob();
  // The daemon for the job that runs now. Between jobs, it is one that never sends anything.
  Daemon ForCurrentJob();

 private:
  friend class Daemon;

  static constexpr uint64_t kNoJob = 0;

  // Every message leaves through here. It calls `send` only if `job` is running, and says whether.
  template <typename Send>
  bool SendFor(uint64_t job, const Send& send);
  uint64_t NextTag();
  std::string AwaitReply(uint64_t tag);

  WorkerLink& link_;

  // Held while a message is sent, so that none can follow its job's kDone.
  Mutex job_mutex_;
  uint64_t jobs_begun_ LACUNA_GUARDED_BY(job_mutex_) = 0;
  uint64_t running_job_ LACUNA_GUARDED_BY(job_mutex_) = kNoJob;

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
