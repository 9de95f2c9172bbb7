// A reason to doubt what a published file gives, as `lacuna check` reports it.
#pragma once

#include <string>

namespace lacuna::publish {

struct Suspicion {
  std::string reason;  // short and stable, in snake_case
  std::string column;  // empty if it concerns whole rows
  std::string what;    // a clause that says what may be wrong
  std::string mend;    // what to do; empty for "publish the original again with --remove"
};

}  // namespace lacuna::publish
