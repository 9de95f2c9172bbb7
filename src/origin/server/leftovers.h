// The origin's side of net/leftovers_wire.h.
#pragma once

#include <string>
#include <string_view>

#include "origin/core.h"

namespace lacuna::origin {

inline constexpr std::string_view kOwnStagesPath = "/v1/tier/own-stages";  // For origins only.

// Asks every member. It blocks.
Result<std::string> AnswerLeftovers(Core& core, const net::Identity& client, std::string_view path,
                                    std::string_view body);
// One member's part in that, which is the reply to kOwnStagesPath. It asks nobody.
Result<std::string> AnswerOwnStages(Core& core, std::string_view body);

}  // namespace lacuna::origin
