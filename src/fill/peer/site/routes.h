// A host's links to the keepers of its site's index, and to the hosts that relay to them.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "fill/peer/site/note.h"
#include "fill/peer/world.h"

namespace lacuna::fill::peer::site {

void SendNote(Link& link, const Note& note);

class Routes {
 public:
  struct Owner {
    std::function<void()> on_failure;
    // Notes for this host may have been lost, and it can be reached again.
    std::function<void(net::HostId)> on_mended;
  };

  Routes(World& world, Owner owner) : world_(world), owner_(std::move(owner)) {}

  // Dials those that are new, checks the others, and forgets any that are not listed.
  void Keep(const std::vector<net::Contact>& contacts, size_t seats);
  // The note is dropped if the route is down.
  void Send(net::HostId host, Note note);
  // Tells a keeper that it has lost a seat, in case it is alive.
  void Dismiss(net::HostId host);
  // Has the host show that it is alive, or else count as down.
  void Check(net::HostId host);
  void OnHeard(const Link& link);
  void OnClosed(const Link& link);
  void Tick();

  bool IsDown(net::HostId host) const;
  std::vector<net::HostId> Down() const;
  bool Uses(const Link& link) const;
  // Whether some host has yet to show that it is alive.
  bool waiting() const;

 private:
  struct Route {
    net::Contact contact;
    LinkPtr link;
    bool dialling = false;
    bool heard = false;  // On this link.
    bool down = false;
    bool lossy = false;
    std::optional<Deadline> checked_at;  // While no answer has come.
    std::vector<Note> queued;
  };
  using RoutePtr = std::shared_ptr<Route>;

  RoutePtr Find(const Link& link) const;
  void Check(const RoutePtr& route);
  void Dial(const RoutePtr& route);
  void Fail(Route& route);

  World& world_;
  const Owner owner_;
  std::map<net::HostId, RoutePtr> routes_;
  uint32_t seats_ = 0;
};

}  // namespace lacuna::fill::peer::site
