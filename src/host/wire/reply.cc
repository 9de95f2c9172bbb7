#include "host/wire/reply.h"

#include <limits>
#include <utility>

namespace lacuna::host {
namespace {

constexpr const char* kJsonType = "application/json";

struct Description {
  int status;
  const char* key;
  const char* value;
};

Description Describe(const Error& error) {
  switch (error.code) {
    case Code::kMissing:
      return {503, "refused", "missing"};
    case Code::kStale:
      return {409, "refused", "stale"};
    case Code::kInvalid:
      return {error.reason == Reason::kTooLarge ? 413 : 400, "error", "invalid"};
    case Code::kDenied:
      return {403, "error", "denied"};
    case Code::kNotFound:
      return {404, "error", "not_found"};
    case Code::kCancelled:
      return {error.reason == Reason::kTimedOut ? 408 : 499, "error", "cancelled"};
    default:
      return {500, "error", "failed"};
  }
}

// A write fails only if the client has left or has stopped reading.
Status Sent(const Status& status) {
  if (status.ok()) return {};
  return Fail(Code::kCancelled, Reason::kCancelled, "the query was cancelled");
}

}  // namespace

Reply::Reply(net::BlockingExchange& exchange)
    : exchange_(exchange), framed_(exchange.request().headers.Find("Accept") == kFramesType) {
  if (framed_) unsent_.headers.Add("Content-Type", std::string(kFramesType));
}

void Reply::Progress(uint64_t bytes_done, uint64_t bytes_total) {
  // A write to a client that has stopped reading holds the lock.
  if (!mutex_.try_lock()) return;
  const MutexLock lock(mutex_, std::adopt_lock);
  if (!framed_ || ended_ || piece_bytes_left_ > 0) return;
  AddFrameLocked(FrameKind::kProgress, {{"bytes_done", bytes_done}, {"bytes_total", bytes_total}});
  // A client that has gone is noticed through the exchange's stop token.
  static_cast<void>(FlushLocked());
}

void Reply::BeginAnswer(std::string_view content_type, const Json& head) {
  const MutexLock lock(mutex_);
  if (framed_) {
    AddFrameLocked(FrameKind::kHead, head);
    return;
  }
  unsent_.headers = {{"Content-Type", std::string(content_type)},
                     {"Lacuna-Versions", Dump(head.at("versions"))},
                     {"Lacuna-Releases", Dump(head.at("releases"))}};
  if (head.contains("definitions"))
    unsent_.headers.Add("Lacuna-Definitions", head.at("definitions").get<std::string>());
}

Status Reply::BeginPiece(uint64_t bytes) {
  if (bytes > std::numeric_limits<uint32_t>::max()) {
    return Fail(Code::kInvalid, Reason::kTooLarge,
                "one batch of the result is over 4 GB; select smaller values");
  }
  const MutexLock lock(mutex_);
  if (framed_) unsent_.body += FrameHead(FrameKind::kData, bytes);
  piece_bytes_left_ = bytes;
  return {};
}

Status Reply::Data(std::string_view bytes) {
  const MutexLock lock(mutex_);
  piece_bytes_left_ -= bytes.size();
  if (unsent_.body.size() + bytes.size() <= kUnsentBytesMax &&
      (piece_bytes_left_ > 0 || !in_piece_)) {
    unsent_.body += bytes;
    return {};
  }
  LACUNA_TRY(FlushLocked());
  in_piece_ = piece_bytes_left_ > 0;
  return Sent(exchange_.Write(bytes));
}

Status Reply::EndAnswer(const Json& stats) {
  const MutexLock lock(mutex_);
  if (framed_) AddFrameLocked(FrameKind::kEnd, stats);
  return EndLocked();
}

Status Reply::EndWith(const Json& body) {
  if (framed_) return EndAnswer(body);
  const MutexLock lock(mutex_);
  unsent_ = {.headers = {{"Content-Type", kJsonType}}, .body = Dump(body) + '\n'};
  return EndLocked();
}

void Reply::EndWithError(const Error& error) {
  const Description description = Describe(error);
  Json body = {{description.key, description.value},
               {"reason", error.reason.name()},
               {"message", error.message}};
  if (error.code == Code::kStale) body["last_confirmed"] = last_confirmed_;

  const MutexLock lock(mutex_);
  if (ended_ || (head_sent_ && (!framed_ || in_piece_))) return;
  if (head_sent_) {
    unsent_.body.clear();
    AddFrameLocked(FrameKind::kFailure, body);
  } else {
    unsent_ = {description.status, {{"Content-Type", kJsonType}}, Dump(body) + '\n'};
  }
  static_cast<void>(EndLocked());  // There is nobody left to tell.
}

void Reply::AddFrameLocked(FrameKind kind, const Json& payload) {
  const std::string text = Dump(payload);
  unsent_.body += FrameHead(kind, text.size()) + text;
}

Status Reply::FlushLocked() {
  if (!std::exchange(head_sent_, true)) {
    LACUNA_TRY(Sent(exchange_.Begin({.headers = unsent_.headers})));
  }
  if (unsent_.body.empty()) return {};
  return Sent(exchange_.Write(std::exchange(unsent_.body, {})));
}

Status Reply::EndLocked() {
  ended_ = true;
  if (!head_sent_) return Sent(exchange_.Respond(unsent_));
  LACUNA_TRY(FlushLocked());
  return Sent(exchange_.Finish());
}

}  // namespace lacuna::host
