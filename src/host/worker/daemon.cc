#include "host/worker/daemon.h"

#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <utility>

#include "base/handed_files.h"

namespace lacuna::host {

Daemon DaemonLine::BeginJob() {
  const MutexLock lock(job_mutex_);
  LACUNA_CHECK(running_job_ == kNoJob);
  running_job_ = ++jobs_begun_;
  return {*this, running_job_};
}

Daemon DaemonLine::ForCurrentJob() {
  const MutexLock lock(job_mutex_);
  return {*this, running_job_};
}

template <typename Send>
bool DaemonLine::SendFor(uint64_t job, const Send& send) {
  const MutexLock lock(job_mutex_);
  if (job == kNoJob || job != running_job_) return false;
  if (!send(link_)) EndWithoutDaemon();
  return true;
}

uint64_t DaemonLine::NextTag() {
  const MutexLock lock(mutex_);
  return ++last_tag_;
}

std::string DaemonLine::AwaitReply(uint64_t tag) {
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
  return std::move(replies_.extract(tag).mapped());
}

Message DaemonLine::Receive() {
  std::optional<Message> message = link_.Receive();
  if (!message) EndWithoutDaemon();
  return *std::move(message);
}

Result<std::string> Daemon::Call(Kind kind, std::string_view body) {
  return Call(kind, line_->NextTag(), body);
}

Result<std::string> Daemon::Call(Kind kind, uint64_t tag, std::string_view body) {
  if (!line_->SendFor(job_, [&](WorkerLink& link) { return link.Send(kind, tag, body); })) {
    return Fail(Code::kCancelled, Reason::kCancelled, "the query has already ended");
  }
  std::string reply = line_->AwaitReply(tag);
  ByteReader in(reply);
  LACUNA_TRY(ReadStatus(in));
  reply.erase(0, reply.size() - in.rest().size());
  return reply;
}

std::vector<net::Socket> Daemon::TakeSockets(uint64_t tag) {
  const MutexLock lock(line_->mutex_);
  auto found = line_->sockets_.extract(tag);
  return found ? std::move(found.mapped()) : std::vector<net::Socket>();
}

Result<std::unique_ptr<File>> Daemon::AskForFile() {
  const uint64_t tag = line_->NextTag();
  LACUNA_ASSIGN(const std::string name, Call(Kind::kOpenFile, tag, {}));
  const std::vector<net::Socket> handed = TakeSockets(tag);
  const int descriptor = handed.empty() ? -1 : ::dup(handed.front().fd());
  if (descriptor < 0) return SystemError(EMFILE, "open", name);
  return AdoptFile(descriptor, name);
}

void Daemon::Note(Kind kind, std::string_view body, uint64_t tag) {
  line_->SendFor(job_, [&](WorkerLink& link) { return link.Queue(kind, tag, body); });
}

void Daemon::Note(Kind kind, std::span<const std::string_view> parts, uint64_t tag) {
  if (parts.size() == 1) return Note(kind, parts.front(), tag);
  line_->SendFor(job_, [&](WorkerLink& link) { return link.Send(kind, tag, parts); });
}

void Daemon::Tell(Kind kind, std::string_view body) {
  line_->SendFor(job_, [&](WorkerLink& link) { return link.Send(kind, 0, body); });
}

void Daemon::EndJob(std::string_view body) {
  line_->SendFor(job_, [&](WorkerLink& link) LACUNA_UNCHECKED {  // SendFor holds the lock.
    line_->running_job_ = DaemonLine::kNoJob;
    return link.Send(Kind::kDone, 0, body);
  });
}

Message Daemon::Receive() { return line_->Receive(); }

void EndWithoutDaemon() { std::_Exit(EXIT_SUCCESS); }

}  // namespace lacuna::host
