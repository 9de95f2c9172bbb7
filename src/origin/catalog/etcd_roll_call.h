// Asks etcd's members one by one, which takes no leader.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <stop_token>
#include <vector>

#include "origin/catalog/etcd_link.h"
#include "origin/catalog/etcd_majority.h"

namespace lacuna::origin::etcd {

// Not thread-safe. Calls block, for two seconds at most. It keeps its links between them.
class RollCall {
 public:
  using Enough = std::function<bool(std::span<const Sighting>)>;

  RollCall(std::shared_ptr<net::TlsContext> tls, const std::vector<net::Address>& members);

  // Ends as soon as those who have answered are `enough`. Members of a refused version are left
  // out.
  std::vector<Sighting> Take(const Enough& enough, const std::stop_token& stop);
  // Asks a process that the last Take() has sighted.
  Result<Reply> Ask(const Sighting& sighting, Call call, const std::stop_token& stop);

 private:
  struct Member {
    net::Address address;
    std::unique_ptr<EtcdLink> link;  // Null unless it answered last time.
  };

  const std::shared_ptr<net::TlsContext> tls_;
  std::vector<Member> members_;
};

}  // namespace lacuna::origin::etcd
