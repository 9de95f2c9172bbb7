// Checks each request's grants, gives it a turn, and answers it.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <string>

#include "net/http/async_exchange.h"
#include "origin/core.h"
#include "origin/rendezvous/crowd.h"
#include "origin/rendezvous/relay.h"
#include "origin/server/commit_queue.h"
#include "origin/server/downloads.h"
#include "origin/server/named_requests.h"
#include "origin/server/notice_board.h"
#include "origin/server/previews.h"
#include "origin/server/streams.h"
#include "origin/server/turn_queue.h"
#include "origin/upkeep/repair_service.h"
#include "origin/upkeep/scrubber.h"

namespace lacuna::origin {

// Thread-safe. Each kind of work that can block has its own turns, and a thread for each of them,
// so no kind waits behind another. Head checks need neither.
class Router {
 public:
  Router(Core& core, RepairService& repair, Scrubber& scrubber, const Options& options);

  net::Task<> Serve(net::AsyncExchange& exchange);

  size_t blocking_threads_needed() const;
  Downloads& transfers() { return downloads_; }
  const Downloads& transfers() const { return downloads_; }
  const Relay& relay() const { return relay_; }
  NoticeBoard& notices() { return notices_; }
  const NoticeBoard& notices() const { return notices_; }
  const Streams& streams() const { return streams_; }
  TurnQueue::Load read_load() const;
  uint64_t head_checks() const { return head_checks_ + streams_.head_checks(); }
  const Counts& requests() const { return requests_; }  // By the client's role.
  const Counts& failures() const { return failures_; }  // By reason.

 private:
  static constexpr uint64_t kControlBytesMax = 4 << 20;

  // Takes a request's body and gives the reply's.
  using Answer = std::function<Result<std::string>(std::string_view body)>;
  using Transfer = net::Task<Status> (Downloads::*)(net::AsyncExchange&, const net::Route&);

  // Each of these chooses how to serve the request. They are not coroutines themselves.
  net::Task<Status> Dispatch(net::AsyncExchange& exchange);
  net::Task<Status> DispatchCall(net::AsyncExchange& exchange, const net::Route& route);
  net::Task<Status> DispatchTier(net::AsyncExchange& exchange);
  net::Task<Status> DispatchAdmin(net::AsyncExchange& exchange);

  // The ways to serve. AtOnce() and WhenFresh() run `answer` on the I/O thread.
  static net::Task<Status> AtOnce(net::AsyncExchange& exchange, Answer answer);
  net::Task<Status> WhenFresh(net::AsyncExchange& exchange, Answer answer);
  net::Task<Status> InTurn(net::AsyncExchange& exchange, TurnQueue& turns, Answer answer,
                           uint64_t bytes_max = kControlBytesMax);
  net::Task<Status> InTurn(net::AsyncExchange& exchange, TurnQueue& turns, Transfer transfer,
                           net::Route route);

  net::Task<Status> ReadInTurn(net::AsyncExchange& exchange, net::Route route);
  net::Task<Status> RunChange(net::AsyncExchange& exchange, std::function<void()> work);

  // Counts a host into the crowd, and returns how large that is. Empty if it is not counted.
  std::optional<uint32_t> CountIn(const net::AsyncExchange& exchange);
  TurnQueue& ReadTurnsFor(const net::AsyncExchange& exchange);
  net::Task<Status> Introduce(net::AsyncExchange& exchange, std::string table);
  Status CheckFitToServe(const net::AsyncExchange& exchange) const;
  // Checks that the client means this tier, and names the tier before its first table.
  net::Task<Status> CheckTier(net::AsyncExchange& exchange);
  // Sends a reply from which the client learns the tier's name.
  net::Task<Status> SendNamed(net::AsyncExchange& exchange, Result<std::string> body,
                              net::Headers headers = {});
  net::Task<Status> Membership(net::AsyncExchange& exchange);
  net::Task<Status> Heads(net::AsyncExchange& exchange);
  net::Task<Status> Refresh();

  const std::shared_ptr<net::TlsContext> tls_;
  Core& core_;
  RepairService& repair_;
  Scrubber& scrubber_;
  Downloads downloads_;
  Relay relay_;
  NoticeBoard notices_;
  Streams streams_{core_};
  Crowd crowd_;
  NamedRequests named_;
  CommitQueue commit_queue_;
  Previews previews_{core_.fetcher(), downloads_.proofs()};

  TurnQueue reads_;
  TurnQueue spare_reads_;
  TurnQueue tier_reads_;
  TurnQueue repair_reads_;  // They give way to hosts, so no commit may wait behind them.
  TurnQueue uploads_;
  // A link of a chain waits for the one before it, so it must not keep that one from its turn.
  TurnQueue copies_in_;
  TurnQueue copies_out_;
  TurnQueue commits_;
  TurnQueue holds_;
  TurnQueue witnessing_;
  TurnQueue settling_;
  TurnQueue reports_;
  TurnQueue searches_;  // For later roots, which takes long in a large table.

  std::atomic<uint64_t> head_checks_ = 0;
  Counts requests_;
  Counts failures_;
};

}  // namespace lacuna::origin
