// Watches all members of etcd, on links of its own.
#pragma once

#include <memory>
#include <optional>
#include <stop_token>
#include <vector>

#include "origin/catalog/catalog_store.h"
#include "origin/catalog/etcd_link.h"
#include "origin/catalog/punctuality.h"

namespace lacuna::origin::etcd {

// Not thread-safe. Calls block.
class Survey {
 public:
  Survey(std::shared_ptr<net::TlsContext> tls, const std::vector<net::Address>& members);

  CatalogStore::Condition Take(const std::stop_token& stop);

  // These go by the surveys so far.
  Reign reign() const;  // Empty if no member has named a leader.
  bool IsSlow(const net::Address& member) const { return punctuality_.IsSlow(member.ToString()); }
  // The index of a member that is fit to stand in for a slow one. Absent if none is slow.
  std::optional<size_t> Relief() const;
  // The index of a fit member that is much nearer than this one.
  std::optional<size_t> Nearer(const net::Address& member) const;
  // Asks a leader that is slow to hand over to `relief`. The next survey tells whether it has.
  void RelieveLeader(size_t relief, const std::stop_token& stop);
  // Has etcd discard its history if that has grown by a small part of the quota. etcd's own
  // compaction goes by the clock, so some rate of writes would fill it whatever its period.
  void Compact(const std::stop_token& stop);

 private:
  struct Member {
    net::Address address;
    std::unique_ptr<EtcdLink> link;  // Null unless it answered last time.
    Reply status;
    std::set<std::string> fellows;  // All members, as it knew them at `status` or later.
  };

  net::Task<> Visit(Member& member, std::stop_token stop, Punctuality::Round& round);
  // Notes the member in `round` if it answered, or took all its time.
  net::Task<> Ask(Member& member, std::stop_token stop, Punctuality::Round& round);
  net::CatalogMemberStatus StatusOf(const Member& member) const;

  const std::shared_ptr<net::TlsContext> tls_;
  std::vector<Member> members_;
  Punctuality punctuality_;
  Deadline next_handover_;
  int64_t least_used_bytes_ = 0;  // Since this origin last had etcd compacted.
};

}  // namespace lacuna::origin::etcd
