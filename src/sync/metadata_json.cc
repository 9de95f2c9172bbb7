#include "sync/metadata_json.h"

#include "sync/require.h"

namespace lacuna::sync {
namespace {

constexpr int kDepthMax = 500;  // Each level of a schema's types takes up to three.

bool IsShallow(std::string_view text) {
  int depth = 0;
  bool quoted = false;
  for (size_t i = 0; i < text.size() && depth <= kDepthMax; ++i) {
    const char letter = text[i];
    if (letter == '"') quoted = !quoted;
    if (quoted && letter == '\\') ++i;
    if (!quoted && (letter == '[' || letter == '{')) ++depth;
    if (!quoted && (letter == ']' || letter == '}')) --depth;
  }
  return depth <= kDepthMax;
}

}  // namespace

nlohmann::json ParseMetadata(std::string_view text) {
  Require(IsShallow(text), "its JSON nests over 500 deep");
  return nlohmann::json::parse(text);
}

nlohmann::json ParseMetadataOrNull(std::string_view text) {
  if (!IsShallow(text)) return nullptr;
  nlohmann::json json = nlohmann::json::parse(text, nullptr, false);
  if (json.is_discarded()) return nullptr;
  return json;
}

}  // namespace lacuna::sync
