#include "host/worker/daemon.h"

#include <cstdlib>
#include <utility>

namespace lacuna::host {

Result<std::string> Daemon::Call(Kind kind, std::string_view body) {
  MutexLock lock(mutex_);
  const uint64_t tag = ++last_tag_;
  lock.unlock();
  if (!link_.Send(kind, tag, body)) EndWithoutDaemon();
  lock.lock();
  while (!replies_.contains(tag)) {
    if (std::exchange(receiving_, true)) {
      replied_.wait(lock.native());
      continue;
    }
    lock.unlock();
    Message message = Receive();
    lock.lock();
    if (message.kind == Kind::kSockets) {
      sockets_ = link_.TakeSockets();
    } else {
      LACUNA_CHECK(message.kind == Kind::kReply);
      replies_.emplace(message.tag, std::move(message.body));
    }
    receiving_ = false;
    replied_.notify_all();
  }
  std::string reply = std::move(replies_.extract(tag).mapped());
  lock.unlock();
  ByteReader in(reply);
  LACUNA_TRY(ReadStatus(in));
  reply.erase(0, reply.size() - in.rest().size());
  return reply;
}

std::vector<net::Socket> Daemon::TakeSockets() {
  const MutexLock lock(mutex_);
  return std::exchange(sockets_, {});
}

void Daemon::Note(Kind kind, std::string_view body, uint64_t tag) {
  const MutexLock lock(job_mutex_);
  if (in_job_ && !link_.Queue(kind, tag, body)) EndWithoutDaemon();
}

void Daemon::Note(Kind kind, std::span<const std::string_view> parts, uint64_t tag) {
  if (parts.size() == 1) return Note(kind, parts.front(), tag);
  const MutexLock lock(job_mutex_);
  if (in_job_ && !link_.Send(kind, tag, parts)) EndWithoutDaemon();
}

void Daemon::Tell(Kind kind, std::string_view body) {
  const MutexLock lock(job_mutex_);
  if (in_job_ && !link_.Send(kind, 0, body)) EndWithoutDaemon();
}

Job Daemon::BeginJob() {
  Job job = Job::Decode(Receive().body);
  const MutexLock lock(job_mutex_);
  in_job_ = true;
  return job;
}

void Daemon::EndJob(std::string_view body) {
  const MutexLock lock(job_mutex_);
  if (std::exchange(in_job_, false) && !link_.Send(Kind::kDone, 0, body)) EndWithoutDaemon();
}

Message Daemon::Receive() {
  std::optional<Message> message = link_.Receive();
  if (!message) EndWithoutDaemon();
  return *std::move(message);
}

void EndWithoutDaemon() { std::_Exit(EXIT_SUCCESS); }

}  // namespace lacuna::host
