// Answers hosts' heartbeats: it tells them of the files that publishes are spreading, and of
// changes to the tier.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "net/http/async_exchange.h"
#include "origin/core.h"

namespace lacuna::net {
struct HeartbeatRequest;
struct NoticeRequest;
}  // namespace lacuna::net

namespace lacuna::origin {

// Thread-safe. All is in memory: publishers and hosts repeat what a restart has lost. A host that
// waits costs a connection and no thread.
class NoticeBoard {
 public:
  NoticeBoard(Core& core, std::shared_ptr<const net::TlsContext> tls);
  NoticeBoard(const NoticeBoard&) = delete;
  NoticeBoard& operator=(const NoticeBoard&) = delete;
  ~NoticeBoard();

  // Whether Serve takes this path. It checks the grants itself.
  static bool Takes(std::string_view path);
  net::Task<Status> Serve(net::AsyncExchange& exchange);

  // Call it whenever the ledger may have changed. If it has not, this costs next to nothing.
  void LookAtHeads();
  // Ends the spreads whose publishers have gone silent, and looks for drops. For one thread, to
  // call now and then.
  void Tick();
  uint64_t listeners() const;

 private:
  class Tables;
  class Listening;

  // Checks the request, and takes out the tables that the client may not read.
  static Status Admit(const net::Identity& client, net::NoticeRequest& request);
  net::Task<Status> Heartbeat(net::AsyncExchange& exchange);
  net::Task<Status> Pulse(net::AsyncExchange& exchange, const net::HeartbeatRequest& request);
  net::Task<Status> Spread(net::AsyncExchange& exchange);
  void NoteDrops(const std::vector<History>& histories);

  const Ledger& ledger_;
  const Catalog& catalog_;
  const Peers& peers_;
  Fleet& fleet_;
  const std::shared_ptr<const net::TlsContext> tls_;
  uint64_t changes_at_tick_ = 0;  // Only Tick() uses these three.
  std::map<std::string, std::string> freed_lines_;
  Deadline in_touch_at_ = Clock::now();
  std::atomic<bool> isolated_ = false;
  std::atomic<uint64_t> drops_mark_ = 0;
  std::atomic<uint64_t> changes_seen_ = 0;
  std::atomic<uint64_t> listeners_ = 0;
  const std::unique_ptr<Tables> tables_;
};

}  // namespace lacuna::origin
