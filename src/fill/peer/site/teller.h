// Tells the keepers what this host holds: each piece as it comes, and all of a seat's when its
// keeper is new. Nobody is told of evictions. Askers find those out, and what is not told again
// lapses.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "fill/peer/site/note.h"
#include "fill/peer/world.h"

namespace lacuna::fill::peer::site {

class Teller {
 public:
  Teller(World& world, std::function<void(std::vector<Key>)> tell)
      : world_(world), tell_(std::move(tell)) {}

  void Stored(Key key);
  void RetellAll();
  void Retell(uint32_t seat, size_t seats);
  void Tick(size_t seats);
  bool busy() const { return untold_ > 0 || !ranges_.empty(); }

 private:
  void AddRange(Key first, Key last);
  void TellRecent();

  World& world_;
  const std::function<void(std::vector<Key>)> tell_;
  // The mirror lists a chunk only once its fill has ended, and no proof. Oldest first.
  std::deque<Key> recent_;
  size_t untold_ = 0;          // So many at the end of those.
  std::map<Key, Key> ranges_;  // From first to last key, still to be told.
  bool ranges_grew_ = false;
  bool listing_ = false;
  Deadline tell_at_;
  Deadline retell_at_;
};

}  // namespace lacuna::fill::peer::site
