// Loads an origin, or nginx, with reads of chunk-sized ranges, and prints one line of JSON.
// bench/origin runs it.
#include <CLI/CLI.hpp>
#include <atomic>
#include <fstream>
#include <iostream>
#include <mutex>
#include <nlohmann/json.hpp>
#include <random>
#include <thread>

#include "base/file.h"
#include "net/http/client.h"
#include "net/transport/socket.h"
#include "net/wire.h"

namespace lacuna {
namespace {

using net::Task;
using namespace std::chrono_literals;

struct Options {
  std::string address;
  std::vector<Path> bundles;  // One for each host that it plays.
  Path targets;               // Lines of: URL path, file id, size.
  std::string table;
  uint64_t range_bytes = 556'000;
  size_t batch = 0;  // Ranges in one request. 0: a GET with a Range header.
  size_t threads = 4;
  size_t clients = 16;
  double arrivals_per_s = 0;  // If set, requests arrive at random whether or not others have ended.
  size_t idle = 0;
  double warmup_s = 1;
  double seconds = 5;
  bool heads = false;
};

struct Target {
  std::string path;
  Digest id;
  uint64_t size = 0;
};

Duration FromSeconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

class Load {
 public:
  explicit Load(const Options& options)
      : options_(options), address_(*net::Address::Parse(options.address)) {
    std::ifstream lines(options.targets);
    std::string id;
    for (Target next; lines >> next.path >> id >> next.size;) {
      next.id = Digest::FromHex(id).value();
      targets_.push_back(next);
    }
    for (const Path& bundle : options.bundles) {
      credentials_.push_back(
          *net::TlsContext::Load({bundle / "ca.pem", bundle / "cert.pem", bundle / "key.pem"}));
      hosts_.push_back(NewClient(credentials_.size() - 1));
    }
    served_by_host_.resize(hosts_.size());
  }

  nlohmann::json Run() {
    std::vector<std::unique_ptr<net::HttpClient>> idle;
    while (idle.size() < options_.idle) {
      idle.push_back(NewClient(idle.size()));
      LACUNA_CHECK(idle.back()->Call(address_, {.target = PathOf(net::Call::kMembership)}).ok());
    }
    start_ = After(FromSeconds(options_.warmup_s));
    end_ = start_ + FromSeconds(options_.seconds);
    {
      std::vector<std::jthread> threads;
      threads.reserve(options_.threads + 1);
      for (size_t i = 0; i < options_.threads; ++i) {
        threads.emplace_back([this, i] { LACUNA_CHECK(net::RunHere(Generate(i)).ok()); });
      }
      if (options_.heads) {
        threads.emplace_back([this] { head_ms_ = CheckHeads(/*reconnect=*/false); });
        threads.emplace_back([this] { cold_head_ms_ = CheckHeads(/*reconnect=*/true); });
      }
    }
    return {{"bytes", all_bytes_.load()}, {"served_by_host", served_by_host_},
            {"refused", refused_},        {"failed", failed_},
            {"head_ms", head_ms_},        {"cold_head_ms", cold_head_ms_}};
  }

 private:
  std::unique_ptr<net::HttpClient> NewClient(size_t host) const {
    return std::make_unique<net::HttpClient>(net::ClientOptions{
        .tls = credentials_[host % credentials_.size()], .idle_connections_max = 1000});
  }

  static uint64_t Below(uint64_t limit) {
    thread_local std::mt19937_64 random(std::random_device{}());
    return random() % limit;
  }

  Task<> Generate(size_t thread) {
    const net::Executor executor = co_await boost::asio::this_coro::executor;
    if (options_.arrivals_per_s == 0) {
      for (size_t client = thread; client < options_.clients; client += options_.threads) {
        net::Spawn(executor, ReadUntilEnd(client % hosts_.size()));
      }
      co_return;
    }
    std::mt19937_64 random(thread);
    std::exponential_distribution gap(options_.arrivals_per_s /
                                      static_cast<double>(options_.threads));
    for (Deadline next = Clock::now(); next < end_; next += FromSeconds(gap(random))) {
      co_await net::SleepUntil(next);
      net::Spawn(executor, ReadOnce(Below(hosts_.size())));
    }
  }

  Task<> ReadUntilEnd(size_t host) {
    while (Clock::now() < end_) co_await ReadOnce(host);
  }

  net::Request NextRequest(std::string& body) const {
    const Target& target = targets_[Below(targets_.size())];
    const auto offset = [&] { return Below(target.size - options_.range_bytes); };
    if (options_.batch == 0) {
      const uint64_t first = offset();
      const std::string range = std::format("bytes={}-{}", first, first + options_.range_bytes - 1);
      return {.target = target.path, .headers = {{"Range", range}}};
    }
    std::vector<net::FileRange> ranges(options_.batch);
    for (net::FileRange& range : ranges) range = {target.id, offset(), options_.range_bytes};
    body = net::EncodeRanges(ranges);
    return {
        .method = "POST", .target = PathOf(net::Call::kReadRanges, options_.table), .body = body};
  }

  Task<> ReadOnce(size_t host) {
    int status = 0;
    uint64_t bytes = 0;
    const net::ResponseSink sink{[&](const net::ResponseHead& head) {
                                   status = head.status;
                                   return Status();
                                 },
                                 [&](std::string_view piece) {
                                   bytes += piece.size();
                                   return Status();
                                 }};
    std::string body;
    const net::Request request = NextRequest(body);
    const Status called = co_await hosts_[host]->AsyncCall(address_, request, sink);
    const uint64_t expected = options_.batch == 0 ? options_.range_bytes
                                                  : options_.batch * options_.range_bytes +
                                                        net::PresenceBytes(options_.batch);
    const bool served = called.ok() && status < 300 && bytes == expected;
    if (served) all_bytes_ += bytes;
    if (const Deadline now = Clock::now(); now < start_ || now > end_) co_return;
    const std::scoped_lock lock(mutex_);
    ++(served ? served_by_host_[host] : status == 503 ? refused_ : failed_);
  }

  // A failure counts as a wait of 5 s, after which a host refuses the query.
  std::vector<double> CheckHeads(bool reconnect) {
    std::vector<double> waits_ms;
    const Duration pause = reconnect ? 100ms : 10ms;
    auto client = NewClient(0);
    const std::string body = net::Encode(net::HeadRequest{});
    const net::Request request{
        .method = "POST", .target = PathOf(net::Call::kHead, options_.table), .body = body};
    for (Deadline sent = Clock::now(); sent < end_;
         SleepFor(Jitter(pause), {}), sent = Clock::now()) {
      const auto reply = client->Call(address_, request, {.deadline = After(5s)});
      const Duration wait = reply.ok() && reply->status == 200 ? Clock::now() - sent : 5s;
      if (Clock::now() >= start_) waits_ms.push_back(Seconds(wait) * 1000);
      if (reconnect) client = NewClient(0);
    }
    return waits_ms;
  }

  const Options& options_;
  const net::Address address_;
  std::vector<Target> targets_;
  std::vector<std::shared_ptr<net::TlsContext>> credentials_;
  std::vector<std::unique_ptr<net::HttpClient>> hosts_;
  Deadline start_;
  Deadline end_;
  std::atomic<uint64_t> all_bytes_ = 0;  // The warm-up's too, to set against the server's CPU time.
  std::mutex mutex_;
  std::vector<uint64_t> served_by_host_;
  uint64_t refused_ = 0;
  uint64_t failed_ = 0;
  std::vector<double> head_ms_;
  std::vector<double> cold_head_ms_;  // Each on a new connection.
};

}  // namespace
}  // namespace lacuna

int main(int argc, char** argv) {
  lacuna::Options options;
  CLI::App app("Loads an origin with reads");
  app.add_option("--address", options.address)->required();
  app.add_option("--targets", options.targets)->required();
  app.add_option("--table", options.table)->required();
  app.add_option("--range-bytes", options.range_bytes);
  app.add_option("--batch", options.batch);
  app.add_option("--threads", options.threads);
  app.add_option("--clients", options.clients);
  app.add_option("--arrivals-per-s", options.arrivals_per_s);
  app.add_option("--idle", options.idle);
  app.add_option("--warmup-s", options.warmup_s);
  app.add_option("--seconds", options.seconds);
  app.add_option("--heads", options.heads);
  app.add_option("BUNDLE", options.bundles)->required();
  CLI11_PARSE(app, argc, argv);
  lacuna::net::RaiseDescriptorLimit();
  std::cout << lacuna::Load(options).Run() << '\n';
}
