// Runs one end of a stream (message.h) over a real connection.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>

#include "base/result.h"
#include "net/frames/message.h"
#include "net/http/async_exchange.h"
#include "net/transport/task.h"

namespace lacuna::net::frames {

// A sender that has been silent for so long has missed two pulses.
inline constexpr std::chrono::milliseconds kSenderSilenceMax{2500};

// One end. All its methods are called on the connection's executor, and must not block.
class Party {
 public:
  virtual ~Party() = default;

  // An error from either of these two ends the stream.
  virtual Status Hear(Message message) = 0;
  // What to send now. It is asked again once that has left, when the link's signal is notified,
  // after each Hear(), and at next_due().
  virtual Result<std::optional<Message>> Next() = 0;
  virtual Deadline next_due() const { return Deadline::max(); }
  // Nothing more will be heard or sent. The link may take a while longer to close.
  virtual void OnEnd() {}
};

// The sender's end. It answers the request, and returns why the stream has ended. Every byte goes
// through `write`. A reader whose certificate is revoked is cut off at the next message or pulse.
using Write = std::function<Task<Status>(std::string_view bytes)>;
Task<Status> Serve(AsyncExchange& exchange, Party& party, Signal wake, Write write);

struct Destination {
  std::shared_ptr<TlsContext> tls;
  Address address;
  Role role = Role::kOrigin;
  Headers headers;
  std::chrono::milliseconds silence_max = kSenderSilenceMax;
};

// The reader's end. It returns why the stream has ended, which may be the sender's refusal. The
// stream also ends when this node's certificate is renewed, since its grants may have changed.
Task<Status> Open(Destination to, Party& party, Signal wake, std::stop_token stop);

}  // namespace lacuna::net::frames
