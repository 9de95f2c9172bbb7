// A host's view of where each table's frames come from, and of which are overdue.
//
// The origin tells a host with a relay of each frame that it has made. If the relay has not brought
// that frame a round trip later, the host asks the origin for it, and gets another relay.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/clock.h"
#include "net/frames/message.h"
#include "net/frames/window.h"

namespace lacuna::net::frames {

// Not thread-safe. It reads no clock and does no I/O, so the simulator runs it too.
class Receiver {
 public:
  // It adds the frames to `window`, which must outlive it.
  explicit Receiver(Window& window) : window_(window) {}

  // Forgets all other tables, and takes no frames of them.
  void SetTables(const std::set<std::string>& tables);
  void SetRoundTrip(Duration to_origin) { round_trip_ = to_origin; }
  // The stream to the origin has ended, so its choice of relays counts no longer.
  void OnOriginLost();

  void On(const Parent& parent);
  void On(const Made& made, Deadline now);
  // `relay` is absent if the origin sent it. Returns whether the frame was taken.
  bool On(const FramePtr& frame, const std::optional<Address>& relay, Deadline now);
  // The relay can't be reached, or its stream has ended.
  void OnRelayLost(const Address& relay);
  // A piece of this version's frame did not match its hash.
  void OnBadFrame(const format::Token& token);

  // What to tell the origin now, and when to call again.
  std::vector<Late> TakeLate(Deadline now);
  Deadline next_due() const;

  std::optional<Address> RelayOf(const std::string& table) const;
  // The number of the frame that came last, or 0.
  uint64_t LastNumber(const std::string& table) const;

 private:
  struct Awaited {
    format::Token token;
    Deadline due;
    bool of_this_relay = true;  // The host has had the same relay since the frame was made.
  };
  struct Table {
    std::optional<Address> relay;
    bool has_served = false;  // That relay has brought a frame.
    uint64_t last_number = 0;
    std::deque<Awaited> awaited;  // Oldest first.
    std::optional<Late> failure;  // Of a relay, which the origin has yet to be told of.
  };

  void NoteFailure(const std::string& name, uint64_t after);

  Window& window_;
  std::map<std::string, Table> tables_;
  Duration round_trip_{};
};

}  // namespace lacuna::net::frames
