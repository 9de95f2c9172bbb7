// The calls of notice_wire.h, each to one chosen origin.
#pragma once

#include <functional>
#include <stop_token>
#include <vector>

#include "base/result.h"
#include "net/address.h"
#include "net/http/client.h"
#include "net/notice_wire.h"
#include "net/tier.h"

namespace lacuna::net {

// It has connections of its own, since a call that waits for news is silent for too long for the
// tier's. Thread-safe. `tier` must outlive it.
class NoticeLink {
 public:
  explicit NoticeLink(Tier& tier,
                      size_t idle_connections_max = ClientOptions().idle_connections_max)
      : tier_(tier),
        client_({.tls = tier.options().tls, .idle_connections_max = idle_connections_max}) {}

  // Asks the tier. Never empty.
  Result<std::vector<Address>> Origins(const std::stop_token& stop);
  Result<std::vector<Address>> OriginsOf(const Membership& tier) const;
  // Calls `on_pulse` at each sign of life, and fails after `silence_max` without one.
  Result<HeartbeatReply> Heartbeat(const Address& origin, const HeartbeatRequest& request,
                                   std::chrono::milliseconds silence_max,
                                   const std::function<void()>& on_pulse,
                                   const std::stop_token& stop);
  // See net/revocation_feed.h.
  Status ExchangeRevocations(const Address& origin, const std::stop_token& stop);
  Result<SpreadReply> Spread(const Address& origin, const SpreadRequest& request,
                             const std::stop_token& stop);

 private:
  Result<std::string> Post(const Address& origin, std::string_view path, std::string_view body,
                           std::chrono::milliseconds timeout, const std::stop_token& stop);

  Tier& tier_;
  HttpClient client_;
};

}  // namespace lacuna::net
