#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace lacuna::host {

// Keeps keys in the order written, which is the order in which people should read them.
using Json = nlohmann::ordered_json;

// Messages can quote bytes that are not UTF-8, on which a plain dump() would throw.
inline std::string Dump(const Json& json, int indent = -1) {
  return json.dump(indent, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace);
}

}  // namespace lacuna::host
