#include "origin/server/release_check.h"

#include <algorithm>
#include <array>
#include <string_view>

#include "net/seeds_wire.h"
#include "net/wire.h"

namespace lacuna::origin {
namespace {

using net::Call;

constexpr std::array kHeadsAndChanges = {Call::kHead,        Call::kHeads,  Call::kCommit,
                                         Call::kJointCommit, Call::kExpire, Call::kKeep,
                                         Call::kTag,         Call::kDrop};

// Releases from 0.3.0 on send the first of these with each of those calls, and general clients such
// as curl send one of the others. Earlier releases send none.
constexpr auto kHeadersOfServedClients =
    std::to_array<std::string_view>({net::kSeedsHeader, "User-Agent", "Accept", "Accept-Encoding"});

bool IsRemovedCall(std::string_view path) {
  return path == "/v1/notices" || (path.starts_with("/v1/tables/") && path.ends_with("/seen"));
}

bool LacksHeaders(const net::RequestHead& request) {
  const auto is_sent = [&](std::string_view name) {
    return request.headers.Find(name).has_value();
  };
  if (std::ranges::any_of(kHeadersOfServedClients, is_sent)) return false;
  const Result<net::Route> route = net::ParseRoute(request.method, request.Path());
  return route && std::ranges::count(kHeadsAndChanges, route->call) > 0;
}

}  // namespace

Status CheckClientRelease(const net::RequestHead& request) {
  if (!IsRemovedCall(request.Path()) && !LacksHeaders(request)) return {};
  return Fail(Code::kInvalid, Reason::kProgramTooOld,
              "this host or publisher is of a release before 0.5.0; upgrade this machine to the "
              "origins' release, " LACUNA_VERSION
              ". Any other client must send a User-Agent header");
}

}  // namespace lacuna::origin
