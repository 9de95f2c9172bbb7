// How the publisher's commands lay out their results.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "cli/publisher/session.h"
#include "net/listing.h"
#include "publish/head/commit.h"

namespace lacuna::cli {

using Json = nlohmann::ordered_json;

// Names in files are not always UTF-8; such bytes become U+FFFD.
std::string JsonText(const Json& value);
using net::VersionJson;

// Aligns cells under the first row. `alignment` has 'l' or 'r' for each column.
std::string LayOut(std::vector<std::vector<std::string>> rows, std::string_view alignment);

// The version, and what became of the commit.
Json OutcomeJson(const publish::Outcome& outcome);
// Prints the token, or with `json` the version, what became of the commit, and `details`.
Status PrintOutcome(PublisherSession& session, const publish::Outcome& outcome, bool json,
                    const Json& details = Json::object());

}  // namespace lacuna::cli
