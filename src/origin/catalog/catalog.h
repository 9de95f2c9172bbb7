// The catalog as an origin may trust it: read afresh for every question, and checked against the
// origins' ledgers whenever it could have been lost or restored.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "origin/catalog/catalog_store.h"
#include "origin/catalog/ledger.h"
#include "origin/catalog/peers.h"

namespace lacuna::origin {

struct Mark;

// Thread-safe. One thread of its own does the reading, so a head check needs no thread that bulk
// work could be using.
class Catalog {
 public:
  // The basis of a compare-and-set.
  struct Snapshot {
    Session session = Session::kNone;
    TableState state;
  };

  using Callback = std::function<void(const Status&)>;

  Catalog(std::unique_ptr<CatalogStore> store, Ledger& ledger, Peers& peers);
  ~Catalog();

  // Calls `done`, on a thread of the catalog's, once the ledger has been brought up to date by a
  // read that began after this call. One read serves all who wait. Otherwise it gives the error
  // kCatalogUnavailable, after about three seconds at most.
  void WhenFresh(Callback done);
  // The same, but blocks.
  Status Refresh();
  // Refresh(), with a check against the ledgers even if nothing suggests a loss. It waits for as
  // long as a roll-forward takes.
  Status Recover();

  // Refresh(), then the table's state.
  Result<Snapshot> Read(const std::string& table);
  // Returns false, having changed nothing, if the state or the session is no longer `from`. After
  // an error the change may have been made.
  Result<bool> Swap(const std::string& table, const Snapshot& from, const TableState& to,
                    const std::vector<Record>& added = {});

  // Succeeds once `state`, which the catalog has reached, would survive the catalog's loss.
  Status Confirm(const std::string& table, const TableState& state);
  // This origin's part in any Confirm().
  Status Witness(const Mark& mark);

  // Needs no check against the ledgers, since forgetting an origin is how to get past that check.
  Status SetStanding(const std::string& address, Standing standing);

  // The outcome of the last read.
  Status health() const;
  uint64_t reads() const { return reads_; }
  uint64_t versions_restored() const { return versions_restored_; }

 private:
  struct Waiter {
    Callback done;
    uint64_t reads_before = 0;  // How many had begun when it asked.
    Deadline gives_up;
  };

  void Serve(const std::stop_token& stop);
  void Watch(const std::stop_token& stop);
  void Enqueue(Callback done, Deadline gives_up);
  Status Await(Deadline gives_up);
  void Answer(const Status& status, const std::function<bool(const Waiter&)>& which);
  Status ReadOnce();
  Status Reconcile(Session session);
  Result<bool> Follow(Session session, bool overwrite);
  Result<bool> FollowTable(Session session, const std::string& table, const TableState& state);
  Status Join(Session session);
  Status Reached(const Mark& mark);

  const std::unique_ptr<CatalogStore> store_;
  Ledger& ledger_;
  Peers& peers_;

  std::atomic<Session> trusted_ = Session::kNone;
  std::atomic<bool> recovery_wanted_ = false;
  std::atomic<uint64_t> reads_ = 0;
  std::atomic<uint64_t> versions_restored_ = 0;
  CatalogStore::Position followed_;  // Only for the catalog's thread.

  mutable std::mutex mutex_;
  std::condition_variable_any asked_;
  std::vector<Waiter> waiters_;
  Status health_;
  std::string failure_;  // Of the last read, if it failed.

  std::jthread reader_;
  std::jthread watchdog_;  // Answers those who have waited too long for a read that hangs.
};

}  // namespace lacuna::origin
