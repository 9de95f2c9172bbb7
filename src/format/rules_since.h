// From which version on a table is closed to publishers of 0.5.0 and earlier.
#pragma once

#include <cstdint>
#include <cstdlib>
#include <optional>

#include "format/root.h"

namespace lacuna::format {

// A root with this property has format 5, which those releases refuse.
inline constexpr const char* kRulesSinceProperty = "rules_since";

// The number of the version that made the table or upgraded it. Empty until it is upgraded.
inline std::optional<uint64_t> RulesSince(const Root& root) {
  const auto found = root.properties.find(kRulesSinceProperty);
  if (found == root.properties.end()) return std::nullopt;
  return std::strtoull(found->second.c_str(), nullptr, 10);
}

inline void MarkUpgraded(Root& root) {
  root.properties.try_emplace(kRulesSinceProperty, std::to_string(root.number));
}

}  // namespace lacuna::format
