// How revocation lists spread: each node keeps comparing what it knows with an origin.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "base/result.h"
#include "net/address.h"
#include "net/tls/tls.h"

namespace lacuna::net {

// POST the digest of what the caller knows: nothing if the origin knows the same, and otherwise the
// origin's digest, a line break and its lists.
inline constexpr std::string_view kCompareRevocationsPath = "/v1/revocations/compare";
// POST lists: empty. Any node may, since the authority's signature is what counts.
inline constexpr std::string_view kAddRevocationsPath = "/v1/revocations/add";

// An origin's reply to kCompareRevocationsPath.
std::string CompareRevocations(const TlsContext& tls, std::string_view digest);

struct RevocationFeedOptions {
  std::shared_ptr<TlsContext> tls;
  std::function<std::vector<Address>()> origins;
  Duration interval{};
  // It then goes on to the next origin, so that none can keep a list from it for long.
  size_t questions_per_origin = 1;
};

// Asks at once, and then for as long as the thread is not stopped.
std::jthread FollowRevocations(RevocationFeedOptions options);

}  // namespace lacuna::net
