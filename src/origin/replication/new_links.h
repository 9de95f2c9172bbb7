// Every origin has to learn what each new version refers to. One origin reads the new pages for all
// of them, so that following any number of a table's commits costs each of the others one request.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "origin/core.h"

namespace lacuna::origin {

inline constexpr std::string_view kNewLinksPath = "/v1/tier/new-links";  // For origins only.

// The reply to kNewLinksPath.
Result<std::string> ReportNewLinks(Core& core, std::string_view request);

// What Graph::LoadBeyond() gives at that origin. Empty if this is the one, or if it does not say.
LinksById AskForNewLinks(Core& core, const std::string& table, const std::vector<Digest>& roots,
                         const Digest& base);

}  // namespace lacuna::origin
