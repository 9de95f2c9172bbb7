// Every change to which versions are kept and how they are found: expiry, marks, tags, drops,
// receipts and the settling of times.
#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "format/live.h"
#include "net/moment_wire.h"
#include "net/tls/identity.h"
#include "net/wire.h"
#include "origin/catalog/catalog.h"
#include "origin/catalog/receipts.h"

namespace lacuna::origin {

class Copies;
class Graph;

// Thread-safe, and any number of origins may work on one table at once. Calls block, and succeed
// only once the change would survive the loss of the catalog. net/wire.h and net/moment_wire.h give
// their meanings.
class RetentionService {
 public:
  RetentionService(Catalog& catalog, const Ledger& ledger, Peers& peers, Graph& graph,
                   Copies& copies)
      : catalog_(catalog), ledger_(ledger), peers_(peers), graph_(graph), copies_(copies) {}

  Result<net::ExpireReply> Expire(const std::string& table, const net::ExpireRequest& request);
  // Expires what a live table no longer keeps, as its version `head` says. It does nothing if that
  // may have changed since.
  Status ExpireLive(const format::Root& head, const format::Live& live);
  Result<net::Version> Keep(const std::string& table, const net::KeepRequest& request);
  // It settles no receipt of a commit. A batch does.
  Result<net::ReceiptsReply> Receipts(const std::string& table,
                                      const net::ReceiptsRequest& request);
  // Fails with kDenied unless `publisher` may publish to each of the tag's tables.
  Result<net::Tag> SetTag(const net::TagRequest& request, const net::Identity& publisher);
  Result<net::DropReply> Drop(const std::string& table, const net::DropRequest& request);
  // Expires the versions of any drop whose grace has ended.
  Status EndGraces(const std::string& table);
  // How long to wait before asking again. It has ended unless that is positive. See
  // Peers::SurelyAgoMs(). Never blocks.
  std::chrono::milliseconds GraceLeft(const origin::Drop& drop) const;
  // Brings TableState::misdated_times up to date, since a wrong date no longer shows once it has
  // passed. It costs next to nothing unless there is one.
  Status NoteWrongDates(const std::string& table);
  // Raises net::HeadsReply::accepted_ms, unless it is already above `seen_ms`.
  Status AcceptHistory(std::optional<int64_t> seen_ms);

  // Makes sure that no later commit is given this time or an earlier one. Fails with
  // kTimeNotSettled if it has not come yet. While etcd is full or too few origins answer, it can do
  // so only for `tables`, and only if each has a later version. None stands for all.
  Status Settle(int64_t time_ms, const std::vector<std::string>& tables = {});
  // Whether Settle() would succeed without doing anything. Never blocks.
  bool IsSettled(int64_t time_ms) const { return time_ms <= settled_ms_; }

 private:
  // Edits `retention`, which starts as the history's.
  using Edit = std::function<Status(const History& history, Retention& retention)>;
  // The same, for an edit that may also give a receipt to store.
  using ReceiptEdit = std::function<Result<std::optional<StoredReceipt>>(const History& history,
                                                                         Retention& retention)>;

  Status ChangeRetention(const std::string& table, const Edit& edit);
  Status ChangeTable(const std::string& table, const ReceiptEdit& edit);
  // Dates it if it is new. The mark then stands for it too.
  Status AddReceipt(const History& history, StoredReceipt stored, Change& change, Mark& mark) const;
  Status StoreReceipt(const std::string& table, const net::Receipt& receipt);
  Status SettleReceipt(const std::string& table, const std::string& verb, const std::string& id);
  Status SettleByLaterVersions(int64_t time_ms, const std::vector<std::string>& tables,
                               const Error& no_write);
  // For a version that is promised to stay. See CatchUpCopies().
  Status CatchUp(const History& history, uint64_t number) const;
  uint64_t RevisionAfter(uint64_t revision) const;
  // The latest time that is surely so long ago.
  Result<int64_t> SurelyAgoMs(uint64_t seconds);
  Result<uint64_t> DraftDrop(const History& history, const net::DropRequest& request,
                             Retention& retention, net::DropReply& reply) const;
  Result<std::optional<StoredReceipt>> DraftDropOrUndo(const History& history,
                                                       const net::DropRequest& request,
                                                       Retention& retention,
                                                       net::DropReply& reply) const;
  Result<Tag> DraftTag(const net::TagRequest& request, const Tag& from, Change& change) const;
  // Whether the change, if there is one, was made and `mark` confirmed. Otherwise try again.
  Result<bool> Make(StoreSession session, const Change& change, const Mark& mark,
                    const std::string& what);

  Catalog& catalog_;
  const Ledger& ledger_;
  Peers& peers_;
  Graph& graph_;
  Copies& copies_;
  std::atomic<int64_t> settled_ms_ = 0;  // Confirmed.
};

}  // namespace lacuna::origin
