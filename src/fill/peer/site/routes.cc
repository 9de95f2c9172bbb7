#include "fill/peer/site/routes.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace lacuna::fill::peer::site {
namespace {

constexpr size_t kQueuedMax = 1024;

}  // namespace

void SendNote(Link& link, const Note& note) { link.Send(SiteNote{EncodeNote(note)}); }

void Routes::Keep(const std::vector<net::Contact>& contacts, size_t seats) {
  seats_ = static_cast<uint32_t>(seats);
  std::map<net::HostId, RoutePtr> kept;
  for (const net::Contact& contact : contacts) {
    const auto known = routes_.find(contact.host);
    const bool same = known != routes_.end() && known->second->contact == contact;
    kept[contact.host] = same ? known->second : std::make_shared<Route>(contact);
  }
  for (const auto& [host, route] : routes_) {
    if (route->link && !kept.contains(host)) SendNote(*route->link, {Signal::kLeaving});
  }
  routes_ = std::move(kept);
  for (const RoutePtr& route : routes_ | std::views::values) Check(route);
}

void Routes::Send(net::HostId host, Note note) {
  note.seats = seats_;
  Route& route = *routes_.at(host);
  if (route.down || route.queued.size() >= kQueuedMax) {
    route.lossy = true;
  } else if (route.link) {
    SendNote(*route.link, note);
  } else {
    route.queued.push_back(std::move(note));
  }
}

void Routes::Dismiss(net::HostId host) {
  const auto route = routes_.find(host);
  if (route != routes_.end() && route->second->link)
    SendNote(*route->second->link, {Signal::kMoved});
}

void Routes::Check(net::HostId host) {
  const auto route = routes_.find(host);
  if (route != routes_.end() && !route->second->down) Check(route->second);
}

void Routes::Check(const RoutePtr& route) {
  if (route->checked_at) return;
  route->checked_at = world_.now();
  if (route->link) {
    SendNote(*route->link, {.body = Signal::kPing, .seats = seats_});
  } else if (!route->dialling) {
    Dial(route);
  }
}

void Routes::Dial(const RoutePtr& route) {
  route->dialling = true;
  world_.Connect(route->contact, [this, weak = std::weak_ptr(route)](const LinkPtr& link) {
    const RoutePtr dialled = weak.lock();
    if (!dialled) return;
    dialled->dialling = false;
    if (!link) return Fail(*dialled);
    dialled->link = link;
    SendNote(*link, {.body = Signal::kPing, .seats = seats_});
    for (const Note& note : std::exchange(dialled->queued, {})) SendNote(*link, note);
  });
}

void Routes::OnHeard(const Link& link) {
  // A host that has restarted at the same address is another one.
  const auto found = routes_.find(link.host());
  if (found == routes_.end() || found->second->link.get() != &link) return;
  Route& route = *found->second;
  route.heard = true;
  route.down = false;
  route.checked_at.reset();
  if (std::exchange(route.lossy, false)) owner_.on_mended(route.contact.host);
}

void Routes::OnClosed(const Link& link) {
  const RoutePtr route = Find(link);
  if (!route) return;
  route->link = nullptr;
  route->lossy = true;
  route->checked_at.reset();
  // A host that is alive may have closed it to make room.
  std::exchange(route->heard, false) ? Check(route) : Fail(*route);
}

void Routes::Tick() {
  const Deadline now = world_.now();
  for (const RoutePtr& route : routes_ | std::views::values) {
    if (now - route->checked_at.value_or(now) > world_.tuning().keeper_patience) Fail(*route);
  }
}

void Routes::Fail(Route& route) {
  route.checked_at.reset();
  route.lossy = route.lossy || !route.queued.empty();
  route.queued.clear();
  if (!std::exchange(route.down, true)) owner_.on_failure();
}

bool Routes::IsDown(net::HostId host) const {
  const auto route = routes_.find(host);
  return route != routes_.end() && route->second->down;
}

std::vector<net::HostId> Routes::Down() const {
  std::vector<net::HostId> down;
  for (const auto& [host, route] : routes_) {
    if (route->down) down.push_back(host);
  }
  return down;
}

bool Routes::Uses(const Link& link) const { return Find(link) != nullptr; }

bool Routes::waiting() const {
  return std::ranges::any_of(routes_ | std::views::values,
                             [](const RoutePtr& route) { return route->checked_at.has_value(); });
}

Routes::RoutePtr Routes::Find(const Link& link) const {
  for (const RoutePtr& route : routes_ | std::views::values) {
    if (route->link.get() == &link) return route;
  }
  return nullptr;
}

}  // namespace lacuna::fill::peer::site
