// Whom an origin pings, so that a tier at rest sends as many pings for each origin at any size.
#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "base/clock.h"

namespace lacuna::origin {

// A round goes to the next member by address, to a few others in turn, and to any that is in doubt.
// So each member is pinged in every round by somebody, and whoever finds it newly troubled raises
// an alarm: it pings all, and each of them pings all once. Pure, and not thread-safe.
class Lookout {
 public:
  static constexpr size_t kPingsPerRound = 4;

  explicit Lookout(std::string self) : self_(std::move(self)) {}

  // Besides those in doubt.
  std::set<std::string> NextRound(std::set<std::string> members);
  // Another origin has raised an alarm about these.
  void HearAlarm(const std::set<std::string>& troubled, Deadline now);
  // Absent unless all must be pinged now. Otherwise the alarm to raise with that, which is empty if
  // the others know already.
  std::optional<std::set<std::string>> Review(std::set<std::string> troubled, Deadline now);

 private:
  const std::string self_;
  size_t turn_ = 0;
  bool alarmed_ = false;
  std::set<std::string> troubled_;
  std::map<std::string, Deadline> heard_of_;
};

}  // namespace lacuna::origin
