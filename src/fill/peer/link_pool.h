// Makes and accepts links, keeps their number bounded, and shuts out hosts that have lied.
#pragma once

#include <atomic>
#include <cstddef>
#include <functional>
#include <map>
#include <memory>
#include <stop_token>
#include <string>
#include <vector>

#include "fill/peer/link.h"
#include "net/rendezvous_wire.h"
#include "net/tls/tls.h"
#include "net/transport/socket.h"

namespace lacuna::fill::peer {

// It lives on the loop, except for size().
class LinkPool {
 public:
  static constexpr size_t kLinksMax = net::kContactsMax;

  // `in_use` says whether a link has a stream open either way.
  LinkPool(net::Executor executor, std::shared_ptr<net::TlsContext> tls, Hello self,
           LinkHandler& handler, std::function<bool(const Link&)> in_use);

  void Listen(net::Socket socket);
  // Calls `then`, perhaps at once, with an open link, or with null if there can't be one.
  void Connect(const net::Contact& contact, std::function<void(const LinkPtr&)> then);
  // Closes the link, and takes no other from that host for a while.
  void Avoid(Link& link, const Error& why);
  void CloseIdle(Deadline now);
  // Every task of the pool then ends.
  void Shutdown();

  std::vector<net::HostId> hosts() const;
  size_t size() const { return size_; }

 private:
  net::Task<> AcceptAll();
  net::Task<> Accept(net::Socket socket);
  net::Task<> Dial(net::Contact contact);
  LinkPtr Adopt(std::unique_ptr<net::Stream> stream, net::HostId host);
  net::Task<> Run(LinkPtr link);
  // Closes the quietest link that is not in use, if that is what it takes.
  bool MakeRoom();

  const net::Executor executor_;
  const std::shared_ptr<net::TlsContext> tls_;
  const Hello self_;
  LinkHandler& handler_;
  const std::function<bool(const Link&)> in_use_;
  std::stop_source stop_;
  std::unique_ptr<net::Listener> listener_;
  std::vector<LinkPtr> links_;
  std::atomic<size_t> size_ = 0;
  size_t accepting_ = 0;
  std::map<net::HostId, std::vector<std::function<void(const LinkPtr&)>>> dialling_;
  std::map<std::string, Deadline> avoided_until_;  // By Link::name().
};

}  // namespace lacuna::fill::peer
