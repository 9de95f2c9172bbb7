// Asks one origin what the tier keeps of a table that no expiry would free, and ends stages. It
// takes a certificate that may publish the table.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "net/wire_json.h"

namespace lacuna::net {

// POST LeftoversRequest to it, with the table's name appended: LeftoversReply.
inline constexpr std::string_view kLeftoversPrefix = "/v1/admin/leftovers/";

// The origin does what it is given, in this order. A stage that is ended lapses at once: its files
// are freed unless a version or another stage needs them. A stage that is *abandoned* keeps its
// files only so that a later run need not upload them again. It is ended by the table's next expiry
// or drop, by a request that lists stages, and by the origin's restart.
struct LeftoversRequest {
  std::set<std::string> abandon_stages;
  std::set<std::string> end_stages;
  bool ends_all_stages = false;
  bool lists_stages = false;
  bool lists_objects = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LeftoversRequest, abandon_stages, end_stages,
                                                ends_all_stages, lists_stages, lists_objects)

struct ObjectList {
  uint64_t count = 0;
  std::vector<std::string> first_urls;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ObjectList, count, first_urls)

// It is only of the files that the table's latest version lacks.
struct LeftoversReply {
  std::map<std::string, std::set<Digest>> staged;  // By stage.
  ObjectList shared_objects;     // This tier will let them go, but another may keep them.
  ObjectList unknown_objects;    // No origin has a record of them.
  std::set<std::string> silent;  // The members that did not say.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LeftoversReply, staged, shared_objects, unknown_objects, silent)

}  // namespace lacuna::net
