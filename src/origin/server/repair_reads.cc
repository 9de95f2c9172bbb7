#include "origin/server/repair_reads.h"

#include "net/rendezvous_wire.h"
#include "net/transport/socket.h"

namespace lacuna::origin {

bool IsForRepair(const net::AsyncExchange& exchange) {
  return exchange.peer()->role == net::Role::kOrigin &&
         exchange.request().headers.Find(net::kSpareHeader).has_value();
}

net::Task<Status> WriteInLeeway(Leeway& leeway, net::AsyncExchange& exchange,
                                std::string_view bytes) {
  const Leeway::Ticket ticket = leeway.Reserve(Leeway::Way::kOut, bytes.size(), Clock::now());
  for (;;) {
    const Duration wait = leeway.TimeToWait(ticket, Clock::now());
    if (wait == Duration::zero()) break;
    const bool wanted = co_await net::SleepUntil(After(wait), exchange.stop_token());
    if (!wanted) co_return net::Closed();
  }
  co_return co_await exchange.Write(bytes);
}

}  // namespace lacuna::origin
