// The daemon's part in one answer's chutes (output/chutes.h). It makes them, and keeps no end.
#pragma once

#include <cstdint>
#include <optional>

#include "host/run/activity.h"
#include "host/run/outbox.h"
#include "host/worker/link.h"

namespace lacuna::host {

// For one thread.
class ChuteCalls {
 public:
  explicit ChuteCalls(Activity& activity) : activity_(activity) {}

  // The answer must have begun. Makes none if the client is not reading, or descriptors are short,
  // or it has been called before. The rows then go through the outbox.
  void Open(uint64_t count_max, Outbox& outbox, WorkerLink& worker);
  // A kChuteWait or a kChuteSent.
  void TakeNote(const Message& note);

 private:
  Activity& activity_;
  bool was_asked_ = false;
  uint64_t bytes_sent_ = 0;
  std::optional<Timeline::Wait> wait_;
};

}  // namespace lacuna::host
