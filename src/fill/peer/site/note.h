// What the hosts of a site say to the keepers of its index. docs/peer-protocol.md has the layout.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "net/rendezvous_wire.h"

namespace lacuna::fill::peer::site {

// Stands for a piece of a table, in whichever file. Two pieces may share one, since all is a hint.
using Key = uint64_t;
// Its top 16 bits are those of `hash_prefix`, so a seat is a range of the mirror's own index.
Key KeyOf(std::string_view table, uint64_t hash_prefix);

inline constexpr size_t kNoteKeysMax = 16'384;
inline constexpr size_t kNoteHostsMax = 256;

// Who has these pieces? All keys of an Ask or a Tell are of one seat.
struct Ask {
  uint64_t id = 0;
  net::Contact from;
  std::vector<Key> keys;
  // It will fetch up to `take` of the first `claimable`, if nobody has them or is fetching them.
  uint32_t claimable = 0;
  uint32_t take = 0;
  uint64_t fill_bytes = 0;  // A small fill does not wait for a far larger one.
  bool first = false;       // It has not asked for these before.
  bool stalled = false;     // Nothing has reached it for seconds.
  // Unless it is zero, holders count only if the keeper heard of them this lately.
  uint32_t fresh_ms = 0;
  std::vector<net::HostId> gone;     // It can't reach these.
  std::vector<net::HostId> lacking;  // These do not have the pieces.
  // Unless it is zero, the asker could have fetched its whole fill in this time.
  uint32_t overdue_ms = 0;
  bool operator==(const Ask&) const = default;
};

struct Finding {
  enum class State : uint8_t {
    kFree,    // Nobody has it.
    kYours,   // Nor did anybody, and now the asker is to fetch it.
    kComing,  // The source is fetching it, or asked for it earlier.
    kHeld,
  };
  State state = State::kFree;
  uint32_t source = 0;  // One more than a place in `sources`, or zero for none.
  bool operator==(const Finding&) const = default;
};

struct Answer {
  uint64_t id = 0;
  net::HostId to = 0;
  uint32_t crowd = 0;  // The most hosts that have just asked for any one of the pieces.
  std::vector<net::Contact> sources;
  std::vector<Finding> findings;  // By key.
  bool operator==(const Answer&) const = default;
};

struct Tell {
  enum class News : uint8_t { kHeld, kFetching, kGivenUp };
  net::Contact from;
  News news = News::kHeld;
  std::vector<Key> keys;
  bool operator==(const Tell&) const = default;
};

enum class Signal : uint8_t {
  kPing,
  kPong,
  kMoved,    // The receiver's seating is out of date.
  kLeaving,  // The sender's routes no longer lead to the receiver.
};

struct Note {
  std::variant<Ask, Answer, Tell, Signal> body;
  bool direct = false;  // The sender takes the receiver for the keeper.
  uint32_t seats = 0;   // In the sender's seating. An Answer leaves it out.
  // The relays that an Ask or a Tell has passed, or that an Answer has yet to pass, last first.
  std::vector<net::HostId> path;
  bool operator==(const Note&) const = default;
};

std::string EncodeNote(const Note& note);
// Fails with kCorrupt.
Result<Note> DecodeNote(std::string_view bytes);

}  // namespace lacuna::fill::peer::site
