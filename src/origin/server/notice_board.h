// Tells the hosts that are listening of new heads, and of the files that publishes are spreading.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "base/result.h"
#include "net/http/async_exchange.h"
#include "origin/catalog/catalog.h"
#include "origin/catalog/ledger.h"

namespace lacuna::origin {

// Thread-safe. All is in memory: publishers and hosts repeat what a restart has lost. A host that
// waits costs a connection and no thread.
class NoticeBoard {
 public:
  NoticeBoard(const Ledger& ledger, const Catalog& catalog);
  NoticeBoard(const NoticeBoard&) = delete;
  NoticeBoard& operator=(const NoticeBoard&) = delete;
  ~NoticeBoard();

  // Whether Serve takes this path. It checks the grants itself.
  static bool Takes(std::string_view path);
  net::Task<Status> Serve(net::AsyncExchange& exchange);

  // Call it whenever the ledger may have changed. If it has not, this costs next to nothing.
  void LookAtHeads();
  // Ends the spreads whose publishers have gone silent. Call it now and then.
  void Tick();
  uint64_t listeners() const;

 private:
  class Tables;
  class Listening;

  net::Task<Status> Listen(net::AsyncExchange& exchange);
  net::Task<Status> Spread(net::AsyncExchange& exchange);

  const Ledger& ledger_;
  const Catalog& catalog_;
  std::atomic<uint64_t> changes_seen_ = 0;
  std::atomic<uint64_t> listeners_ = 0;
  const std::unique_ptr<Tables> tables_;
};

}  // namespace lacuna::origin
