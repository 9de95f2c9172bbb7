#include "origin/server/old_clients.h"

#include <algorithm>
#include <array>
#include <string_view>

#include "net/seeds_wire.h"

namespace lacuna::origin {
namespace {

using net::Call;

constexpr std::array kGuardedCalls = {Call::kHead,        Call::kHeads,  Call::kCommit,
                                      Call::kJointCommit, Call::kExpire, Call::kKeep,
                                      Call::kTag,         Call::kDrop};

// Those releases do not state themselves. But 0.3.0 and later send the first of these with each
// guarded call, general clients such as curl send one of the others, and those releases send none.
constexpr auto kSignsOfOtherClients =
    std::to_array<std::string_view>({net::kSeedsHeader, "User-Agent", "Accept", "Accept-Encoding"});

}  // namespace

Status CheckClientRelease(Call call, const net::Headers& headers) {
  const auto is_sent = [&](std::string_view name) { return headers.Find(name).has_value(); };
  if (std::ranges::count(kGuardedCalls, call) == 0 ||
      std::ranges::any_of(kSignsOfOtherClients, is_sent)) {
    return {};
  }
  return Fail(Code::kInvalid, Reason::kUnknownFormat,
              "the origins serve no host or publisher of a release before 0.3.0; upgrade this "
              "machine to their release. Any other client must send a User-Agent header");
}

}  // namespace lacuna::origin
