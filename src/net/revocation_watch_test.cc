#include "net/revocation_watch.h"

#include <gtest/gtest.h>

#include "base/file.h"
#include "base/result_testing.h"
#include "net/net_testing.h"
#include "net/revocation_feed.h"
#include "net/seeds_wire.h"
#include "net/tier/mock_origin_testing.h"

namespace lacuna::net {
namespace {

using namespace std::chrono_literals;

TEST(RevocationWatch, ACommandHearsOriginsThatAreOnlySaidToBeDown) {
  const TestAuthority issuer;
  const auto publisher = issuer.Issue(Role::kPublisher, "publisher");
  const auto honest = issuer.Issue(Role::kOrigin, "honest");
  const auto stolen = issuer.Issue(Role::kOrigin, "stolen");
  const std::string before = publisher->revocations_digest();
  ASSERT_OK(issuer.authority().Revoke("stolen"));
  const std::string news =
      "digest\n" + *PosixFileSystem().ReadFile(issuer.authority().revocation_list());

  MockOrigin seed(stolen);
  Membership membership{.revision = 1};
  membership.members.push_back({seed.address().ToString()});
  std::vector<std::unique_ptr<HttpServer>> servers;
  std::vector<std::string> slandered;
  for (const bool lies : {true, true, false, false}) {
    const auto serve = [&, lies](BlockingExchange& exchange) {
      if (exchange.request().Path() != kCompareRevocationsPath) return;
      if (!lies) SleepFor(100ms, exchange.stop_token());
      std::ignore = exchange.Respond({200, {}, lies ? "" : news});
    };
    servers.push_back(*HttpServer::Start(LoopbackOptions(lies ? stolen : honest), serve));
    membership.members.push_back({AddressOf(*servers.back()).ToString()});
    if (!lies) slandered.push_back(membership.members.back().address);
  }
  seed.Set(membership);
  seed.SetWord(JoinAddresses(slandered));

  EXPECT_TRUE(Eventually([&] {
    Tier tier({.tls = publisher, .seeds = {seed.address()}});
    const std::jthread watch = WatchRevocations(tier);
    return publisher->revocations_digest() != before;
  }));
}

}  // namespace
}  // namespace lacuna::net
