#include "sync/spark/batch.h"

#include <nlohmann/json.hpp>
#include <optional>
#include <ranges>

#include "net/percent.h"
#include "sync/metadata_json.h"
#include "sync/require.h"

namespace lacuna::sync {
namespace {

// The log has addresses as the writer knew them, perhaps before a move or through a mount. But a
// sink puts nothing between its folder and a file except `column=value` folders.
std::string NameBelow(std::string_view root, const std::string& address) {
  const std::optional<std::string> decoded = net::PercentDecode(address);
  Require(decoded.has_value(), "a path is badly escaped");
  const std::string path = decoded.value_or("");
  size_t start = path.rfind('/');
  const std::string_view own_name = root.substr(root.rfind('/') + 1);
  while (start != path.npos && start > 0) {
    const size_t before = path.rfind('/', start - 1);
    const std::string_view folder = std::string_view(path).substr(before + 1, start - before - 1);
    if (folder.find('=') == folder.npos || folder == own_name) break;
    start = before;
  }
  return path.substr(start + 1);
}

}  // namespace

void ApplySparkBatch(std::string_view text, std::string_view root, SparkFiles& sink) {
  const std::string_view version = text.substr(0, text.find_first_of("\r\n"));
  Require(version == "v1", "its first line is not v1");
  for (const auto piece : std::views::split(text.substr(version.size()), '\n')) {
    const std::string_view line(piece.begin(), piece.end());
    if (line.find_first_not_of(" \r") == line.npos) continue;
    const auto entry = ParseMetadata(line);
    const std::string name = NameBelow(root, entry.at("path"));
    if (entry.at("action") == "delete") {
      sink.files.erase(name);
    } else {
      Require(entry["action"] == "add", "it has an unknown action");
      sink.files[name] = {entry.at("size"), sink.turns++};
    }
  }
}

}  // namespace lacuna::sync
