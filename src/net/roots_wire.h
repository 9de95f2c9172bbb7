// Gets the roots of many tables' versions in one request, to any origin.
#pragma once

#include <cstddef>
#include <string_view>
#include <vector>

#include "format/token.h"
#include "net/wire_json.h"

namespace lacuna::net {

// POST RootsRequest: Compress() of a counted string for each token, in order. A root that the
// origin could not get at once is empty, and the reply ends early if it gets too large.
inline constexpr std::string_view kRootsPath = "/v1/roots";
inline constexpr size_t kRootsAtOnceMax = 1'024;

struct RootsRequest {
  std::vector<format::Token> tokens;
  bool own_disk = false;  // Otherwise it asks the other origins for those that it lacks.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RootsRequest, tokens, own_disk)

}  // namespace lacuna::net
