// The reply to one call, as plain HTTP or as frames, whichever the client asked for.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <string>
#include <string_view>

#include "base/result.h"
#include "host/json.h"
#include "host/wire/frames.h"
#include "net/http/server.h"

namespace lacuna::host {

// Thread-safe. It ends with exactly one of EndAnswer, EndWith and EndWithError. Small pieces are
// held back, so a short reply is one write, and an early failure still gets its own HTTP status.
class Reply {
 public:
  explicit Reply(net::Exchange& exchange);

  // Does nothing without frames, or once the reply has ended.
  void Progress(uint64_t bytes_done, uint64_t bytes_total);

  void BeginAnswer(std::string_view content_type, const Json& versions, const Json& releases);
  Status Data(std::string_view piece);
  Status EndAnswer(const Json& stats);

  Status EndWith(const Json& body);

  // Of a stale refusal: see docs/host-api.md.
  void SetLastConfirmed(Json last_confirmed) { last_confirmed_ = std::move(last_confirmed); }
  // Once plain data has been sent, all that this can do is leave the body unfinished.
  void EndWithError(const Error& error);

  // Whether a write has failed, because the client left or stopped reading.
  bool broken() const { return broken_; }

 private:
  Status Sent(Status status);
  void AddFrameLocked(FrameKind kind, const Json& payload);
  Status FlushLocked();
  Status EndLocked();

  net::Exchange& exchange_;
  const bool framed_;
  std::mutex mutex_;
  net::Response unsent_;
  Json last_confirmed_ = Json::object();
  std::atomic<bool> broken_ = false;
  bool head_sent_ = false;
  bool ended_ = false;
};

// The error as clients see it: whatever keeps the host from having or keeping bytes is a refusal.
Error AsSeenByClient(Error error);

}  // namespace lacuna::host
