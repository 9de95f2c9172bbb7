// A query fetches a root, pages, footers and chunks, one step after another. The company that one
// step found is the best guess at the next one's, and is known a round trip sooner.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/clock.h"
#include "fill/peer/link.h"
#include "fill/piece.h"

namespace lacuna::fill::peer {

// A wrong guess costs a little time or a few bytes from the origins, and nothing else.
struct Trail {
  bool alone = false;   // No other host was known to want any of the pieces.
  bool leased = false;  // It was among the first to come, which fetch from the origins.
  bool mixed = false;   // A neighbour's list was not the same as this host's.
  std::vector<std::weak_ptr<Link>> neighbours;
  Duration took{};
};

// The latest step for each table. It lives on the loop.
class Trails {
 public:
  void Leave(const std::string& table, PieceKind kind, Trail trail, Deadline now);
  // A default trail, unless a step that could lead to one of `kind` has just ended.
  Trail Follow(const std::string& table, PieceKind kind, Deadline now) const;
  // Another host has asked for pieces of the table.
  void NoteCompany(const std::string& table);
  // The latest root fetched says whether its version put old chunks into new files. Being the first
  // to want those footers says nothing about the chunks.
  void NoteRoot(const format::Root& root);

 private:
  struct Step {
    PieceKind kind;
    Deadline ended_at;
    Trail trail;
  };
  std::map<std::string, Step> steps_;
  std::set<std::string> compacted_;
};

}  // namespace lacuna::fill::peer
