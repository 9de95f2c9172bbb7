// Decides which frame one reader gets next. An origin and a relay have one for each reader.
//
// It keeps a place in the window for each table, and no frame. The caller asks for the next message
// only once the last has left. So a stalled reader holds one frame of the sender's memory, and
// delays nobody else.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "base/clock.h"
#include "net/frames/message.h"
#include "net/frames/window.h"

namespace lacuna::net::frames {

// Not thread-safe. It reads no clock and does no I/O, so the simulator runs it too.
class Sender {
 public:
  // A reader whose next frame has waited so long skips to the newest, and fetches what it lacks.
  static constexpr Duration kLagMax = std::chrono::seconds(1);

  // `may_read` is asked again before each frame. `window` must outlive the sender.
  Sender(Window& window, std::function<bool(const std::string& table)> may_read)
      : window_(window), may_read_(std::move(may_read)) {}

  // A new wish begins after Wish::after, or without that at the newest frame.
  void Hear(const Wishes& wishes);
  // While a table is relayed, the reader gets a Made in place of each of its frames.
  void SetRelayed(const std::string& table, bool relayed);
  // The reader gets the frames that are here after that version, even if the table is relayed.
  void Resend(const std::string& table, uint64_t after);

  // A frame or a Made. Tables take turns by the age of their next frames.
  std::optional<Message> Next(Deadline now);

  // The columns that the reader wants of a table, or null if it gets no frames of that.
  const Columns* ColumnsOf(const std::string& table) const;

 private:
  struct Place {
    Columns columns;
    uint64_t sent_through = 0;    // A serial of the window.
    uint64_t resent_through = 0;  // Likewise.
    bool relayed = false;
  };

  uint64_t SerialBefore(const std::string& table, uint64_t after) const;

  Window& window_;
  const std::function<bool(const std::string&)> may_read_;
  std::map<std::string, Place> places_;
};

}  // namespace lacuna::net::frames
