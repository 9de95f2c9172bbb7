// Every change to a table: commits, expiry and marks.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "net/wire.h"
#include "origin/catalog/catalog.h"
#include "origin/replication/copies.h"
#include "origin/replication/graph.h"

namespace lacuna::origin {

// Thread-safe, and any number of origins may work on one table at once. Calls block, and succeed
// only once the change would survive the loss of the catalog. net/wire.h gives their meanings.
class Committer {
 public:
  Committer(Catalog& catalog, const Ledger& ledger, Graph& graph, Copies& copies)
      : catalog_(catalog), ledger_(ledger), graph_(graph), copies_(copies) {}

  Result<net::CommitReply> Commit(const net::CommitRequest& request, const std::string& publisher,
                                  const std::string& stage);
  Result<net::FindCommitReply> FindCommit(const std::string& table, const std::string& commit_id);
  Result<net::ExpireReply> Expire(const std::string& table, const net::ExpireRequest& request);
  Result<net::Version> Keep(const std::string& table, const net::KeepRequest& request);
  Result<net::SeenReply> Seen(const std::string& table, const net::SeenRequest& request);

 private:
  // Edits `retention`, which starts as the history's.
  using Edit = std::function<Status(const History& history, Retention& retention)>;

  Result<Record> Prepare(const net::CommitRequest& request, const TableState& state,
                         const std::string& stage);
  std::optional<net::Version> Find(const std::string& table, const std::string& commit_id) const;
  Status Confirm(const net::Version& version);
  Status ChangeRetention(const std::string& table, const Edit& edit);

  Catalog& catalog_;
  const Ledger& ledger_;
  Graph& graph_;
  Copies& copies_;
};

}  // namespace lacuna::origin
