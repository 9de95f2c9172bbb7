// How requests to origins end.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace lacuna::net {

// On a refusal as `overloaded`, while the origin serves other reads of the same certificate.
inline constexpr std::string_view kOwnReadsHeader = "Lacuna-Own-Reads";

// Of one request to one origin.
struct Outcome {
  enum class Kind : uint8_t {
    kDone,
    kFinal,   // Every origin would say the same, or the caller gave up.
    kFailed,  // Another origin may do better.
    kBusy,    // So may this one, after Origins::BusyUntil().
  };

  Kind kind = Kind::kDone;
  Error error;
  bool answered = false;    // The error is the origin's own word.
  bool repeated = false;    // It was sent twice, and only the second was answered.
  bool behind_own = false;  // The origin is busy, in part with other reads of this certificate.
  bool left = false;        // It had not failed, but another origin seemed likely to do better.
};

// Whether an origin's error is about its own files, so that another origin may do better.
bool IsAboutItsDisk(const Error& error);

// Whether an origin that refuses a change so has found that no earlier copy of the request took
// effect, and none ever can.
bool EndsDoubt(const Error& error);

// The first few of their messages.
std::string ListCauses(const std::vector<Error>& failures);

// The error of a call that no origin could serve, from the failure of each. `answered` counts
// further origins that took the call, and had nothing to give.
Error Exhausted(const std::vector<Error>& failures, size_t answered = 0);

}  // namespace lacuna::net
