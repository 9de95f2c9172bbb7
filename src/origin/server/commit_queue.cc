#include "origin/server/commit_queue.h"

#include "net/chain_wire.h"
#include "origin/grants.h"
#include "origin/server/replies.h"

namespace lacuna::origin {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kRequestBytesMax = 4 << 10;
constexpr size_t kWaitingMax = 4096;  // For each table.
// What a publisher that dies in its turn costs the others. A slower one races the next.
constexpr Duration kTurnMax = 2s;
constexpr Duration kWaitMax = 2min;
constexpr Duration kLookInterval = 1ms;  // Only the first in line looks at the head.

Error TooBusy(const std::string& table) {
  return Fail(Code::kUnavailable, Reason::kContended, "too many publishers wait for table {}",
              table);
}

}  // namespace

net::Task<Status> CommitQueue::Serve(net::AsyncExchange& exchange) {
  LACUNA_CO_ASSIGN(const std::string body, co_await exchange.ReadBody(kRequestBytesMax));
  LACUNA_CO_ASSIGN(const auto request, net::FromJson<net::CommitTurnRequest>(body));
  LACUNA_CO_TRY(format::CheckTableName(request.table));
  LACUNA_CO_TRY(CheckMayPublish(*exchange.peer(), request.table));
  if (request.end) {
    EndTurn(request.table, request.ticket);
  } else {
    LACUNA_CO_TRY(co_await Wait(request.table, request.ticket, exchange.stop_token()));
  }
  co_return co_await Send(exchange, "");
}

net::Task<Status> CommitQueue::Wait(const std::string& table, const std::string& ticket,
                                    std::stop_token gone) {
  const net::Signal waiter(co_await boost::asio::this_coro::executor);
  const std::stop_callback on_gone(gone, [&] { waiter.Notify(); });
  if (!Join(table, waiter)) co_return TooBusy(table);
  const Deadline gives_up = After(kWaitMax);
  std::optional<Deadline> again = Deadline();
  while (!gone.stop_requested() && Clock::now() < gives_up) {
    again = TryTake(table, waiter, ticket);
    if (!again) break;
    co_await waiter.Wait(std::min(*again, gives_up));
  }
  Leave(table, waiter);
  if (again) co_return TooBusy(table);
  co_return Status();
}

bool CommitQueue::Join(const std::string& table, const net::Signal& waiter) {
  const MutexLock lock(mutex_);
  std::erase_if(lines_, [](const auto& line) {
    return line.second.waiting.empty() && Clock::now() >= line.second.turn.ends;
  });
  Line& line = lines_[table];
  if (line.waiting.size() == kWaitingMax) return false;
  line.waiting.push_back(&waiter);
  return true;
}

std::optional<Deadline> CommitQueue::TryTake(const std::string& table, const net::Signal& waiter,
                                             const std::string& ticket) {
  const uint64_t head = ledger_.Of(table).state().head;
  const MutexLock lock(mutex_);
  Line& line = lines_.at(table);
  LACUNA_CHECK(!line.waiting.empty());
  if (line.waiting.front() != &waiter) return Deadline::max();
  if (head == line.turn.head && Clock::now() < line.turn.ends) return After(kLookInterval);
  line.turn = {ticket, head, After(kTurnMax)};
  return std::nullopt;
}

void CommitQueue::Leave(const std::string& table, const net::Signal& waiter) {
  const MutexLock lock(mutex_);
  Line& line = lines_.at(table);
  const size_t places = line.waiting.remove(&waiter);
  LACUNA_CHECK(places == 1);
  if (!line.waiting.empty()) line.waiting.front()->Notify();
}

void CommitQueue::EndTurn(const std::string& table, const std::string& ticket) {
  const MutexLock lock(mutex_);
  const auto line = lines_.find(table);
  if (line != lines_.end() && line->second.turn.ticket == ticket) line->second.turn = {};
}

}  // namespace lacuna::origin
