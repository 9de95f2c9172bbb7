// The origin that a host listens to may be the one that is revoked, and may not say so. So the host
// also keeps a request waiting at two others, in other sites or racks if there are any.
#pragma once

#include <array>
#include <cstddef>
#include <map>
#include <optional>
#include <set>
#include <stop_token>
#include <thread>
#include <vector>

#include "base/mutex.h"
#include "net/notice_link.h"

namespace lacuna::host {

// Thread-safe. While nothing happens, it sends a request every few minutes, on connections that it
// keeps. `tier` must outlive it.
class Standby {
 public:
  explicit Standby(net::Tier& tier);

  void SetMembers(const net::Membership& tier);
  // The origin that has the host's heartbeat.
  void SetOwn(const net::Address& origin);

 private:
  static constexpr size_t kPosts = 2;

  void Keep(size_t post, const std::stop_token& stop);
  std::optional<net::Address> Choose(size_t post, const std::set<net::Address>& failed);
  bool IsOfUse(const net::Address& origin) const;
  // Returns once the origin is of no more use, or fails.
  Status WaitAt(net::NoticeLink& link, const net::Address& origin, const std::stop_token& stop);

  net::Tier& tier_;
  mutable Mutex mutex_;
  std::map<net::Address, net::Labels> origins_ LACUNA_GUARDED_BY(mutex_);
  // The last is the heartbeat's.
  std::array<std::optional<net::Address>, kPosts + 1> posts_ LACUNA_GUARDED_BY(mutex_);
  std::vector<std::jthread> threads_;
};

}  // namespace lacuna::host
