// Where a query sends its progress and its answer.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "base/result.h"
#include "host/json.h"

namespace lacuna::host {

// An observer may keep this much of an answer to itself until the end.
inline constexpr size_t kUnsentBytesMax = size_t{64} << 10;

// Hears from a query while it runs, perhaps on other threads. This one ignores it all.
class QueryObserver {
 public:
  virtual ~QueryObserver() = default;

  // Only if the spec asks for progress.
  virtual void Progress(uint64_t /*bytes_done*/, uint64_t /*bytes_total*/) {}
  // Before a stale refusal: by table, the version that the user could name instead.
  virtual void OfferLastConfirmed(const Json& /*last_confirmed*/) {}

  // The query was cancelled but can't end yet, as when it waits for a disk that hangs. Its client
  // should be told now. Any other call may still follow.
  virtual void GiveUp(const Error& /*why*/) {}

  // The answer has been released, and its first bytes or its end follow. It is called once at most,
  // and then the query never runs again. `head` has `versions`, `releases` and any `definitions`.
  virtual void BeginAnswer(std::string_view /*content_type*/, const Json& /*head*/) {}
  // The encoded answer comes in pieces, each of which a client may pass on only whole. A piece's
  // bytes follow its size, in one call or several. The first 48 KiB must not wait for the client. A
  // failure means that nobody is listening any more.
  virtual Status BeginPiece(uint64_t /*bytes*/) { return {}; }
  virtual Status Data(std::string_view /*bytes*/) { return {}; }
  // It changes as the client reads, though a call of Data() may go on waiting.
  virtual uint64_t UnreadBytes() const { return 0; }

  // How many chutes (output/chutes.h) the client would take.
  virtual size_t ChutesWanted() const { return 0; }
  // Between pieces. It may wait until the client has room for what the observer has kept to itself,
  // and keeps nothing from then on. If it returns false, the client gets none.
  virtual bool GiveChutes(std::span<const int> /*sockets*/) { return false; }
};

}  // namespace lacuna::host
