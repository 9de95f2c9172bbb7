// What a claim should say of a file that is only in a bucket which does not answer.
#pragma once

#include <cstdint>
#include <string_view>

namespace lacuna::net {

// An upload is always safe, so it takes such a file for absent. Nothing may take it for lost.
enum class IfUnknown : uint8_t { kAbsent, kPresent };

// Sent with Call::kClaim, with any value, for kPresent.
inline constexpr std::string_view kUnknownIsPresentHeader = "Lacuna-Unknown-Is-Present";

// A claim for this stage only asks, and leases nothing.
inline constexpr std::string_view kNoStage = "none";

}  // namespace lacuna::net
