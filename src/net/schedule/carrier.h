// All that the scheduler sees of the origins, for one list of pieces. net/tier/read.cc gives it
// real ones, and sim/herd simulated ones.
//
// Everything here is called on one thread, and calls back on that thread.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "base/clock.h"
#include "net/outcome.h"
#include "net/schedule/tuning.h"
#include "net/schedule/wants.h"

namespace lacuna::net {

// How fast an origin last sent to this node.
struct Rating {
  double bytes_per_second = 0;
  Deadline at = Deadline::min();
  bool sustained = false;  // Otherwise the request was too short to show all that it can do.
};

// What the node knows of one origin, from all of its calls.
struct Repute {
  bool suspect = false;
  Deadline busy_until;
  Deadline delivered_at;
  Rating rating;
  bool down = false;  // The other origins can't reach it.
};

// Where the pieces lie. Origins are numbered from zero.
struct Layout {
  size_t origins = 0;
  size_t copies = 0;
  std::vector<std::vector<size_t>> ranks;  // By blob, as in Placement::Rank().
  std::vector<uint32_t> blobs;             // By piece.
  bool tiny = false;                       // A piece takes less time than a handshake.
  std::vector<bool> far;  // By origin: it is at another site. Empty unless some are at this node's.
};

class Carrier {
 public:
  struct Request {
    size_t origin = 0;
    PieceSet pieces;
    bool spare = false;  // As in Limit.
    // Another request owes the same pieces. This one avoids the connections that fell idle while
    // that was late, since whatever cut one off may have cut off all.
    bool hedge = false;
    std::stop_token stop;        // No callback comes after it has fired, nor during Send().
    std::function<bool()> held;  // While it is true, the reply should be left unread.
    std::function<void(uint64_t bytes)> on_bytes;
    std::function<void(uint32_t piece, std::string bytes)> on_piece;  // Unchecked, as it travels.
    std::function<void(uint32_t piece)> on_absent;
    std::function<void(Outcome)> on_end;
  };

  virtual ~Carrier() = default;

  virtual Deadline now() const = 0;
  virtual const Tuning& tuning() const = 0;
  // As in Origins.
  virtual Duration RoundTrip() const = 0;
  virtual Duration HedgeDelay() const = 0;

  // Calls `then`, perhaps at once, unless `stop` fires first. After a `failure`, it gives that back
  // unless another look at the tier could help.
  virtual void Locate(std::optional<Error> failure, std::stop_token stop,
                      std::function<void(Result<Layout>)> then) = 0;
  virtual void Send(Request request) = 0;
  // For a message: the blob in which the piece lies.
  virtual std::string NameOf(uint32_t piece) const = 0;

  virtual Repute ReputeOf(size_t origin) const = 0;
  virtual bool IsConnected(size_t origin) const = 0;
  virtual void Rate(size_t origin, Rating rating) = 0;
  // As in Origins.
  virtual void Suspect(size_t origin) = 0;
  virtual void SuspectConnections(Deadline silent_since) = 0;
  // The origin gave bad bytes, and should check its copy.
  virtual void Report(size_t origin, uint32_t piece) = 0;
};

}  // namespace lacuna::net
