// The calls of notice_wire.h, each to one chosen origin.
#pragma once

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
  explicit NoticeLink(Tier& tier) : tier_(tier), client_({.tls = tier.options().tls}) {}

  // Asks the tier. Never empty.
  Result<std::vector<Address>> Origins(const std::stop_token& stop);
  Result<NoticeReply> AwaitNews(const Address& origin, const NoticeRequest& request,
                                const std::stop_token& stop);
  Result<SpreadReply> Spread(const Address& origin, const SpreadRequest& request,
                             const std::stop_token& stop);

 private:
  Result<std::string> Post(const Address& origin, std::string_view path, std::string_view body,
                           std::chrono::milliseconds timeout, const std::stop_token& stop);

  Tier& tier_;
  HttpClient client_;
};

}  // namespace lacuna::net
