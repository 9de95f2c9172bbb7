// Where a query sends its progress and its answer.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/result.h"
#include "host/json.h"

namespace lacuna::host {

// Hears from a query while it runs, perhaps on other threads. This one ignores it all.
class Listener {
 public:
  virtual ~Listener() = default;

  // Only if the spec asks for progress.
  virtual void Progress(uint64_t /*bytes_done*/, uint64_t /*bytes_total*/) {}
  // Before a stale refusal: by table, the version that the user could name instead.
  virtual void OfferLastConfirmed(const Json& /*last_confirmed*/) {}

  // The answer is released. It is called once at most, and then the query never runs again.
  virtual void BeginAnswer(std::string_view /*content_type*/, const Json& /*versions*/,
                           const Json& /*releases*/) {}
  // The next piece of the encoded answer. A failure means that nobody is listening any more.
  virtual Status Data(std::string_view /*piece*/) { return {}; }
};

}  // namespace lacuna::host
