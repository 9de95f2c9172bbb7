// JSON from a source's metadata. The library copies, compares and prints by recursion, so text that
// nests without end must not get that far.
#pragma once

#include <nlohmann/json.hpp>
#include <string_view>

namespace lacuna::sync {

// Throws if it is malformed, or nests over 500 deep.
nlohmann::json ParseMetadata(std::string_view text);
// Null in place of throwing.
nlohmann::json ParseMetadataOrNull(std::string_view text);

}  // namespace lacuna::sync
