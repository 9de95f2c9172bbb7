#include "host/worker/daemon.h"

#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <utility>

#include "base/handed_files.h"

namespace lacuna::host {

uint64_t Daemon::NextTag() {
  const MutexLock lock(mutex_);
  return ++last_tag_;
}

Result<std::string> Daemon::Call(Kind kind, std::string_view body) {
  return Call(kind, NextTag(), body);
}

Result<std::string> Daemon::Call(Kind kind, uint64_t tag, std::string_view body) {
  if (!link_.Send(kind, tag, body)) EndWithoutDaemon();
  MutexLock lock(mutex_);
  while (!replies_.contains(tag)) {
    if (std::exchange(receiving_, true)) {
      replied_.wait(lock.native());
      continue;
    }
    lock.unlock();
    Message message = Receive();
    lock.lock();
    if (message.kind == Kind::kSockets) {
      sockets_[message.tag] = link_.TakeSockets();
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

std::vector<net::Socket> Daemon::TakeSockets(uint64_t tag) {
  const MutexLock lock(mutex_);
  auto found = sockets_.extract(tag);
  return found ? std::move(found.mapped()) : std::vector<net::Socket>();
}

Result<std::unique_ptr<File>> Daemon::AskForFile() {
  const uint64_t tag = NextTag();
  LACUNA_ASSIGN(const std::string name, Call(Kind::kOpenFile, tag, {}));
  const std::vector<net::Socket> handed = TakeSockets(tag);
  const int descriptor = handed.empty() ? -1 : ::dup(handed.front().fd());
  if (descriptor < 0) return SystemError(EMFILE, "open", name);
  return AdoptFile(descriptor, name);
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
