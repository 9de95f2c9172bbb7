// What a Streamer asks of the rest of the host, and tells it.
#pragma once

#include <functional>

#include "net/frames/message.h"

namespace lacuna::host::stream {

// Whoever says what the host wants to hear of. Its methods are thread-safe and brief.
class Listener {
 public:
  virtual ~Listener() = default;

  // It calls `on_change`, which must not call back, when Wishes() may have grown. Null ends that.
  virtual void OnWishesChanged(std::function<void()> on_change) = 0;
  virtual net::frames::Wishes Wishes() const = 0;
  virtual void HearHeads(const net::frames::Heads& heads) = 0;
  // Until the next HearHeads(), nobody tells of new heads at once.
  virtual void HearStreamEnd() = 0;
};

}  // namespace lacuna::host::stream
