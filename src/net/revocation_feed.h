// How revocation lists spread: a node compares what it knows with an origin.
#pragma once

#include <functional>
#include <memory>
#include <stop_token>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "base/result.h"
#include "net/address.h"
#include "net/http/client.h"
#include "net/tls/tls.h"

namespace lacuna::net {

// POST the digest of what the caller knows: nothing if the origin knows the same, and otherwise the
// origin's digest, a line break and its lists.
inline constexpr std::string_view kCompareRevocationsPath = "/v1/revocations/compare";
// POST lists: empty. Any node may, since the authority's signature is what counts.
inline constexpr std::string_view kAddRevocationsPath = "/v1/revocations/add";

// An origin's reply to kCompareRevocationsPath.
std::string CompareRevocations(const TlsContext& tls, std::string_view digest);

// Once it succeeds, `tls` and the origin each know all that either did.
Status ExchangeRevocations(HttpClient& client, TlsContext& tls, const Address& origin,
                           const std::stop_token& stop);

struct RevocationFeedOptions {
  std::shared_ptr<TlsContext> tls;
  std::function<std::vector<Address>()> origins;
  Duration interval{};
};

// Asks each of the origins in turn, for as long as the thread is not stopped.
std::jthread FollowRevocations(RevocationFeedOptions options);

}  // namespace lacuna::net
