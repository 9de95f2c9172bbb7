#include "net/transport/dial.h"

#include <algorithm>
#include <cstring>
#include <future>
#include <map>
#include <system_error>

#include "base/executor.h"
#include "base/mutex.h"
#include "net/transport/readiness.h"

namespace lacuna::net {
namespace {

using Endpoints = Result<std::vector<Endpoint>>;

bool IsReady(const std::shared_future<Endpoints>& lookup) {
  return lookup.wait_for(Duration::zero()) == std::future_status::ready;
}

// getaddrinfo() can't be cancelled, so it runs on a thread that nobody waits for. Callers share a
// lookup in progress, which bounds those threads at one for each name.
std::shared_future<Endpoints> StartLookup(const Address& address) {
  static Mutex mutex;
  static std::map<Address, std::shared_future<Endpoints>> lookups;
  const MutexLock lock(mutex);
  std::erase_if(lookups, [](const auto& entry) { return IsReady(entry.second); });
  std::shared_future<Endpoints>& lookup = lookups[address];
  if (!lookup.valid()) {
    const auto resolve =
        std::make_shared<std::packaged_task<Endpoints()>>([address] { return Resolve(address); });
    lookup = resolve->get_future();
    RunInBackground([resolve] { (*resolve)(); });
  }
  return lookup;
}

Task<Endpoints> LookUp(Address address, Deadline deadline, std::stop_token stop) {
  if (IsIpAddress(address.host)) co_return Resolve(address);
  const std::shared_future<Endpoints> lookup = StartLookup(address);
  constexpr Duration kPollMax = std::chrono::milliseconds(20);
  for (Duration poll = kPollMax / 128; !IsReady(lookup); poll = std::min(2 * poll, kPollMax)) {
    if (Clock::now() >= deadline) co_return TimedOut();
    if (!co_await SleepUntil(After(poll), stop)) co_return Cancelled();
  }
  co_return lookup.get();
}

Task<Result<Socket>> Connect(Endpoint endpoint, Deadline deadline, std::stop_token stop) {
  LACUNA_CO_ASSIGN(Socket socket, StartConnect(endpoint));
  {
    const std::stop_callback on_stop(stop, [&] { socket.Shutdown(); });
    Readiness readiness(co_await boost::asio::this_coro::executor, socket.fd());
    if (!co_await readiness.Writable(deadline)) co_return TimedOut();
  }
  if (stop.stop_requested()) co_return Cancelled();
  int error = 0;
  socklen_t size = sizeof error;
  getsockopt(socket.fd(), SOL_SOCKET, SO_ERROR, &error, &size);
  if (error != 0) co_return Unreachable(std::generic_category().message(error));
  co_return socket;
}

}  // namespace

Task<bool> AreTheSame(Address one, Address other, Deadline deadline, std::stop_token stop) {
  if (one.port != other.port) co_return false;
  const Endpoints ones = co_await LookUp(one, deadline, stop);
  if (!ones.ok()) co_return false;
  const Endpoints others = co_await LookUp(other, deadline, stop);
  const auto same = [](const Endpoint& a, const Endpoint& b) {
    return a.size == b.size && std::memcmp(&a.storage, &b.storage, a.size) == 0;
  };
  co_return others.ok() && std::ranges::find_first_of(*ones, *others, same) != ones->end();
}

Task<Result<Socket>> Dial(Address address, Deadline deadline, std::stop_token stop) {
  LACUNA_CO_ASSIGN(const std::vector<Endpoint> endpoints, co_await LookUp(address, deadline, stop));
  Result<Socket> outcome = Unreachable("the name has no address");
  for (size_t i = 0; i < endpoints.size() && !outcome.ok() && !stop.stop_requested(); ++i) {
    // An address that drops packets must leave time for the others.
    const bool last = i + 1 == endpoints.size();
    outcome = co_await Connect(endpoints[i],
                               last ? deadline : Sooner(deadline, std::chrono::seconds(2)), stop);
  }
  co_return outcome;
}

}  // namespace lacuna::net
