#include "net/http/client.h"

#include <algorithm>
#include <atomic>
#include <list>
#include <set>
#include <vector>

#include "base/mutex.h"
#include "net/http/codec.h"
#include "net/transport/liveness.h"
#include "net/transport/round_trip.h"
#include "net/transport/stream.h"

namespace lacuna::net {
namespace {

constexpr Duration kHeldPause = std::chrono::milliseconds(1);

// One request and its response, on one connection.
class RoundTrip {
 public:
  RoundTrip(Stream& stream, const Request& request, const CallOptions& options)
      : stream_(stream),
        request_(request),
        options_(options),
        reader_(MessageReader::ForResponseTo(request)) {}

  Task<Status> Run(std::string host, const ResponseSink& sink) {
    const std::stop_callback on_stop(options_.stop, [this] { stream_.Shutdown(); });
    LACUNA_CO_TRY(co_await Send(std::move(host)));
    while (!options_.stop.stop_requested()) {
      LACUNA_CO_ASSIGN(const bool ended, Deliver(reader_, sink));
      if (ended) co_return Status();
      while (options_.held && options_.held() && Clock::now() < options_.deadline) {
        if (!co_await SleepUntil(After(kHeldPause), options_.stop)) break;
      }
      if (Clock::now() >= options_.deadline) co_return TimedOut();
      const Deadline deadline = Sooner(options_.deadline, options_.stall_timeout);
      std::span<char> room = sink.room ? sink.room() : std::span<char>();
      room = room.first(std::min<uint64_t>(room.size(), reader_.bytes_to_come()));
      Task<Status> receive = room.empty() ? Receive(deadline) : ReceiveInto(room, sink, deadline);
      LACUNA_CO_TRY(co_await std::move(receive));
    }
    co_return Cancelled();
  }

  bool heard() const { return heard_; }
  // After a Run() that succeeded.
  bool reusable() const {
    return sent_all_ && reader_.keep_alive() && !reader_.has_unparsed_bytes() &&
           !options_.stop.stop_requested();
  }

 private:
  Task<Status> Receive(Deadline deadline) {
    stream_.Expect(reader_.bytes_to_come());
    LACUNA_CO_ASSIGN(const size_t received, co_await stream_.ReadSome(reader_.Space(), deadline));
    reader_.Filled(received);
    heard_ = true;
    co_return Status();
  }

  Task<Status> ReceiveInto(std::span<char> room, const ResponseSink& sink, Deadline deadline) {
    stream_.Expect(reader_.bytes_to_come());
    LACUNA_CO_ASSIGN(const size_t received, co_await stream_.ReadSome(room, deadline));
    const std::string_view piece(room.data(), received);
    reader_.Skip(piece);
    co_return sink.on_body(piece);
  }

  // Stops early, without an error, if the server has answered or closed: reading tells why.
  Task<Status> Send(std::string host) {
    RequestWriter writer(request_, host);
    while (true) {
      LACUNA_CO_ASSIGN(const auto pieces, writer.Next());
      const Status sent = co_await stream_.Write(pieces, options_.stall_timeout, options_.deadline);
      if (!sent.ok()) co_return sent.error().reason == Reason::kClosed ? Status() : sent;
      sent_all_ = writer.done();
      if (sent_all_) co_return Status();
      if (Clock::now() >= options_.deadline) co_return TimedOut();
      const Status early = co_await Receive(Clock::now());
      if (early.ok() || early.error().reason != Reason::kTimeout) co_return early;
    }
  }

  Stream& stream_;
  const Request& request_;
  const CallOptions& options_;
  MessageReader reader_;
  bool sent_all_ = false;
  bool heard_ = false;
};

}  // namespace

class HttpClient::Impl {
 public:
  explicit Impl(ClientOptions options) : options_(std::move(options)) {}

  Task<Status> Call(const Address& address, const Request& request, const ResponseSink& sink,
                    const CallOptions& options) {
    const Credentials own = OwnCredentials();
    std::unique_ptr<Stream> stream = TakeIdle(address, options.worked_since, own);
    const bool may_repeat = stream && !request.source && !options_.single_connection;
    if (stream) stream->Attach(co_await boost::asio::this_coro::executor);
    for (bool repeating = false;; repeating = true) {
      if (!stream) {
        Result<std::unique_ptr<Stream>> opened = co_await Connect(address, options);
        // "unreachable" promises that nothing was sent, and the first try may have arrived.
        if (!opened.ok() && repeating && opened.error().reason == Reason::kUnreachable) {
          co_return Closed();
        }
        LACUNA_CO_ASSIGN(stream, std::move(opened));
      }
      RoundTrip trip(*stream, request, options);
      const Status status = co_await RunWatched(trip, *stream, address, sink, options);
      if (status.ok() && trip.reusable()) KeepIdle(address, std::move(stream), own);
      const bool found_dead =
          !status.ok() && status.error().reason == Reason::kClosed && !trip.heard();
      if (!found_dead || !may_repeat || repeating) co_return status;
      if (options.on_repeat) options.on_repeat();
      stream.reset();
    }
  }

  Task<Status> ConnectAhead(const Address& address, const CallOptions& options) {
    const Credentials own = OwnCredentials();
    LACUNA_CO_ASSIGN(std::unique_ptr<Stream> stream, co_await Connect(address, options));
    KeepIdle(address, std::move(stream), own);
    co_return Status();
  }

  bool HasIdle(const Address& address) const {
    const MutexLock lock(mutex_);
    return std::ranges::any_of(
        idle_, [&](const Idle& idle) { return idle.address == address && !IsSpent(idle); });
  }

  void CloseIdleSince(Deadline moment) {
    const MutexLock lock(mutex_);
    std::erase_if(idle_, [&](const Idle& idle) { return idle.since < moment; });
  }

  Duration least_round_trip() const {
    const MutexLock lock(mutex_);
    return round_trip_;
  }

 private:
  // A laptop may have moved since.
  static constexpr Duration kRoundTripLife = std::chrono::minutes(2);
  static constexpr Duration kLookInterval = std::chrono::milliseconds(500);

  // A server goes by the grants of the certificate that opened the connection, so one that was
  // opened before a renewal is not used again. Nor is one from before news of a revocation.
  using Credentials = std::pair<std::shared_ptr<const void>, std::string>;
  Credentials OwnCredentials() const {
    if (!options_.tls || options_.single_connection) return {};
    return {options_.tls->native(), options_.tls->revocations_digest()};
  }

  struct Idle {
    Address address;
    std::unique_ptr<Stream> stream;
    Credentials opened_with;
    Deadline expires;
    Deadline since = Clock::now();
  };

  static bool IsSpent(const Idle& idle) {
    return Clock::now() >= idle.expires || idle.stream->socket().HungUp();
  }

  Task<Status> RunWatched(RoundTrip& trip, Stream& stream, const Address& address,
                          const ResponseSink& sink, const CallOptions& options) {
    if (options.deadline != Deadline::max() || options_.single_connection) {
      co_return co_await trip.Run(address.ToString(), sink);
    }
    Status status;
    std::stop_source ended;
    const auto run = [&]() -> Task<> {
      status = co_await trip.Run(address.ToString(), sink);
      ended.request_stop();
    };
    std::vector<Task<>> tasks;
    tasks.push_back(run());
    tasks.push_back(CloseIfCut(stream, address, ended.get_token()));
    co_await All(std::move(tasks));
    co_return status;
  }

  // If a new connection can't be made either, the network is down and this one may outlast that.
  Task<> CloseIfCut(Stream& stream, const Address& address, std::stop_token ended) {
    if (!co_await SleepUntil(After(kLookInterval), ended)) co_return;
    const Liveness liveness(stream.socket());
    const Credentials own = OwnCredentials();
    std::unique_ptr<Stream> fresh;
    while (co_await SleepUntil(After(kLookInterval), ended)) {
      if (!liveness.InDoubt()) {
        fresh.reset();
      } else if (fresh) {
        CloseIdleSince(Clock::now());
        KeepIdle(address, std::move(fresh), own);
        stream.Shutdown();
        co_return;
      } else {
        const CallOptions options{.stop = ended};
        if (auto opened = co_await Connect(address, options); opened.ok())
          fresh = *std::move(opened);
      }
    }
  }

  Task<Result<std::unique_ptr<Stream>>> Connect(const Address& address,
                                                const CallOptions& options) {
    if (options.stop.stop_requested()) co_return Cancelled();
    if (dialled_.exchange(true) && options_.single_connection) co_return Closed();
    co_return co_await Stream::Connect(options_.tls, address, options_.server_role,
                                       Sooner(options.deadline, options.stall_timeout),
                                       options.stop);
  }

  std::unique_ptr<Stream> TakeIdle(const Address& address, Deadline worked_since,
                                   const Credentials& own) {
    const MutexLock lock(mutex_);
    while (true) {
      const auto found = std::ranges::find(idle_, address, &Idle::address);
      if (found == idle_.end() || found->since < worked_since) return nullptr;
      Idle idle = std::move(*found);
      idle_.erase(found);
      if (!IsSpent(idle) && idle.opened_with == own) return std::move(idle.stream);
    }
  }

  void KeepIdle(const Address& address, std::unique_ptr<Stream> stream, Credentials opened_with) {
    stream->Detach();
    const Duration round_trip = net::LeastRoundTrip(stream->socket());
    const MutexLock lock(mutex_);
    if (round_trip <= round_trip_ || Clock::now() >= round_trip_expires_) {
      round_trip_ = round_trip;
      round_trip_expires_ = After(kRoundTripLife);
    }
    idle_.push_front({address, std::move(stream), std::move(opened_with),
                      Sooner(Deadline::max(), options_.idle_timeout)});
    while (!idle_.empty() && Clock::now() >= idle_.back().expires) idle_.pop_back();
    if (idle_.size() <= options_.idle_connections_max) return;
    std::set<Address> servers;
    size_t counted = 0;
    std::erase_if(idle_, [&](const Idle& idle) {
      if (options_.keeps_one_to_each && servers.insert(idle.address).second) return false;
      return ++counted > options_.idle_connections_max;
    });
  }

  const ClientOptions options_;
  std::atomic<bool> dialled_ = false;
  mutable Mutex mutex_;
  std::list<Idle> idle_ LACUNA_GUARDED_BY(mutex_);  // Most recently used first.
  Duration round_trip_ LACUNA_GUARDED_BY(mutex_){};
  Deadline round_trip_expires_ LACUNA_GUARDED_BY(mutex_);
};

void HttpClient::CloseIdleSince(Deadline moment) { impl_->CloseIdleSince(moment); }
Duration HttpClient::LeastRoundTrip() const { return impl_->least_round_trip(); }

HttpClient::HttpClient(ClientOptions options) : impl_(std::make_unique<Impl>(std::move(options))) {}
HttpClient::~HttpClient() = default;

Result<Response> HttpClient::Call(const Address& address, const Request& request,
                                  const CallOptions& options) {
  return RunHere(AsyncCall(address, request, options));
}

Status HttpClient::Call(const Address& address, const Request& request, const ResponseSink& sink,
                        const CallOptions& options) {
  return RunHere(AsyncCall(address, request, sink, options));
}

Task<Result<Response>> HttpClient::AsyncCall(Address address, Request request,
                                             CallOptions options) {
  Response response;
  LACUNA_CO_TRY(co_await AsyncCall(std::move(address), std::move(request),
                                   CollectInto(response, options.response_bytes_max), options));
  co_return response;
}

Task<Status> HttpClient::AsyncCall(Address address, Request request, ResponseSink sink,
                                   CallOptions options) {
  const Status status = co_await impl_->Call(address, request, sink, options);
  if (status.ok()) co_return status;
  // A stop shuts the socket, which looks like any closed connection.
  if (status.error().code == Code::kUnavailable && options.stop.stop_requested()) {
    co_return Cancelled();
  }
  const Code code = status.error().code;
  co_return code == Code::kUnavailable || code == Code::kDenied
      ? WithContext(address.ToString(), status.error())
      : status;
}

Task<Status> HttpClient::ConnectAhead(Address address, CallOptions options) {
  co_return co_await impl_->ConnectAhead(address, options);
}

bool HttpClient::HasIdleConnection(const Address& address) const { return impl_->HasIdle(address); }

}  // namespace lacuna::net
