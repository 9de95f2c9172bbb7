// Asks one origin whether any has a sound copy of each of some blobs. It takes a certificate that
// may publish the table.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "net/wire.h"
#include "net/wire_json.h"

namespace lacuna::net {

// POST EncodeBlobs() to it, with the table's name appended: CensusReply.
inline constexpr std::string_view kCensusPrefix = "/v1/admin/census/";

struct CensusReply {
  std::vector<bool> present;
  std::vector<std::string> silent;  // The members that did not say, and may have the others.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CensusReply, present, silent)

}  // namespace lacuna::net
