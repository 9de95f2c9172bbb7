// The server and both clients, against each other over real sockets.
#include "net/http/server.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <openssl/ssl.h>
#include <sys/resource.h>

#include <array>
#include <atomic>
#include <fstream>
#include <latch>
#include <thread>

#include "base/result_testing.h"
#include "net/http/client.h"
#include "net/http/metrics_server.h"
#include "net/http/unix_client.h"
#include "net/net_testing.h"
#include "net/transport/stream.h"

namespace lacuna::net {
namespace {

using namespace std::chrono_literals;

void Echo(BlockingExchange& exchange) {
  const Result<std::string> body = exchange.ReadBody(32 << 20);
  static_cast<void>(
      exchange.Respond(body.ok() ? Response{.body = *body}
                                 : Response{413, {}, std::string(body.error().reason.name())}));
}

void WaitForStop(const std::stop_token& stop) { SleepFor(60s, stop); }

BodySource Repeat(std::string_view piece, size_t times, size_t& given) {
  return [=, &given]() -> Result<std::string_view> { return given++ < times ? piece : ""; };
}

enum class Link : uint8_t { kTls, kUnix };

class HttpTest : public testing::TestWithParam<Link> {
 protected:
  HttpTest() {
    if (GetParam() == Link::kTls) {
      options_ = LoopbackOptions(authority_.Issue(Role::kOrigin, "origin"));
    } else {
      options_.socket_path = authority_.BundleOf("socket");
    }
  }

  void Serve(Handler handler) { server_ = *HttpServer::Start(options_, std::move(handler)); }

  Status Call(const Request& request, const ResponseSink& sink, const CallOptions& options = {}) {
    return GetParam() == Link::kTls ? client_.Call(AddressOf(*server_), request, sink, options)
                                    : CallUnix(options_.socket_path, request, sink, options);
  }

  Result<Response> Call(const Request& request, const CallOptions& options = {}) {
    Response response;
    LACUNA_TRY(Call(request, CollectInto(response, options.response_bytes_max), options));
    return response;
  }

  TestAuthority authority_;
  ServerOptions options_;
  HttpClient client_{{.tls = authority_.Issue(Role::kHost, "host")}};
  std::unique_ptr<HttpServer> server_;
};

INSTANTIATE_TEST_SUITE_P(Links, HttpTest, testing::Values(Link::kTls, Link::kUnix),
                         [](const auto& link) {
                           return link.param == Link::kTls ? "Tls" : "Unix";
                         });

TEST_P(HttpTest, BodiesOfEverySizeComeBackWhole) {
  Serve(Echo);
  for (const size_t size : {0, 1, 16383, 16384, 16385, 122880, 1 << 20, (9 << 20) + 7}) {
    const std::string body = RandomBytes(size);
    const auto response = Call({.method = "POST", .body = body});
    ASSERT_OK(response);
    EXPECT_TRUE(response->body == body) << size;
  }
}

TEST_P(HttpTest, StreamsChunkedBodiesBothWays) {
  Serve([](BlockingExchange& exchange) {
    EXPECT_FALSE(exchange.request().content_length);
    const std::string body = *exchange.ReadBody(1 << 20);
    ASSERT_OK(exchange.Begin({}));
    for (size_t i = 0; i < body.size(); i += 777) {
      ASSERT_OK(exchange.Write(body.substr(i, 777)));
      ASSERT_OK(exchange.Write(""));
    }
    ASSERT_OK(exchange.Finish());
  });
  const std::string piece = RandomBytes(50'000);
  size_t given = 0;
  const auto response = Call({.method = "POST", .source = Repeat(piece, 3, given)});
  ASSERT_OK(response);
  EXPECT_TRUE(response->body == piece + piece + piece);
}

TEST_P(HttpTest, ResponseCutShortIsAnError) {
  Serve([](BlockingExchange& exchange) {
    ResponseHead head;
    if (exchange.request().Path() == "/declared") head.content_length = 10;
    ASSERT_OK(exchange.Begin(head));
    ASSERT_OK(exchange.Write("12345"));
  });
  for (const char* target : {"/declared", "/chunked"}) {
    const auto response = Call({.target = target});
    ASSERT_FALSE(response.ok());
    EXPECT_EQ(response.error().reason, Reason::kClosed);
  }
}

TEST_P(HttpTest, RequestCutShortIsAnError) {
  std::atomic<bool> failed = false;
  Serve([&](BlockingExchange& exchange) { failed = !exchange.ReadBody(100).ok(); });
  size_t given = 0;
  EXPECT_FALSE(Call({.method = "PUT", .source = Repeat("123", 1, given), .source_length = 9}).ok());
  EXPECT_TRUE(Eventually([&] { return failed.load(); }));
  server_.reset();
}

TEST_P(HttpTest, RefusesAHugeRequestWithoutTakingIt) {
  Serve(Echo);
  const std::string piece(1 << 20, 'x');
  size_t given = 0;
  const auto response = Call({.method = "PUT",
                              .source = Repeat(piece, 100'000, given),
                              .source_length = 100'000ULL << 20});
  ASSERT_OK(response);
  EXPECT_EQ(response->body, "too_large");
  EXPECT_LT(given, 100'000);
}

TEST_P(HttpTest, LimitsHeadsAndCollectedResponses) {
  Serve(Echo);
  EXPECT_EQ(Call({.headers = {{"Big", std::string(100'000, 'x')}}})->status, 400);
  EXPECT_EQ(Call({.body = "12345"}, {.response_bytes_max = 4}).error().reason, Reason::kTooLarge);
}

TEST_P(HttpTest, HandlerThatThrowsOrSaysNothingGives500) {
  Serve([](BlockingExchange& exchange) {
    if (exchange.request().Path() == "/throw") throw std::runtime_error("expected by the test");
  });
  EXPECT_EQ(Call({.target = "/throw"})->status, 500);
  EXPECT_EQ(Call({})->status, 500);
}

TEST_P(HttpTest, HeaderValuesStayText) {
  Serve([](BlockingExchange& exchange) {
    ASSERT_OK(exchange.Respond({.headers = {{"Note", "a\r\nEvil: 1"}}}));
  });
  const auto response = Call({});
  EXPECT_EQ(response->headers.Find("note"), "a  Evil: 1");
  EXPECT_FALSE(response->headers.Find("Evil"));
}

TEST_P(HttpTest, StoppingACallStopsItsHandler) {
  std::stop_source stop;
  std::atomic<bool> noticed = false;
  Serve([&](BlockingExchange& exchange) {
    stop.request_stop();
    WaitForStop(exchange.stop_token());
    noticed = true;
  });
  EXPECT_EQ(Call({}, {.stop = stop.get_token()}).error().code, Code::kCancelled);
  EXPECT_TRUE(Eventually([&] { return noticed.load(); }));
  server_.reset();
}

TEST_P(HttpTest, SilenceEndsAtTheDeadlineOrTheStallTimeout) {
  Serve([](BlockingExchange& exchange) { WaitForStop(exchange.stop_token()); });
  EXPECT_EQ(Call({}, {.deadline = After(100ms)}).error().reason, Reason::kTimeout);
  EXPECT_EQ(Call({}, {.stall_timeout = 100ms}).error().reason, Reason::kTimeout);
}

TEST_P(HttpTest, StalledReaderHoldsBackTheWriterAndIsDropped) {
  options_.stall_timeout = 200ms;
  std::atomic<size_t> written = 0;
  std::latch dropped(1);
  Serve([&](BlockingExchange& exchange) {
    const std::string piece(64 << 10, 'x');
    Status status = exchange.Begin({});
    while (status.ok()) {
      status = exchange.Write(piece);
      written += piece.size();
    }
    EXPECT_EQ(status.error().reason, Reason::kTimeout);
    dropped.count_down();
  });
  const ResponseSink stalled{.on_head = [&](const ResponseHead&) {
    dropped.wait();
    return Status();
  }};
  EXPECT_FALSE(Call({}, stalled).ok());
  EXPECT_LT(written, 16 << 20);
  server_.reset();
}

class TlsHttpTest : public testing::Test {
 protected:
  Result<std::unique_ptr<Stream>> ConnectIdle() {
    return RunHere([&]() -> Task<Result<std::unique_ptr<Stream>>> {
      auto stream = co_await Stream::Connect(host_, AddressOf(*server_), Role::kOrigin, After(30s));
      if (stream.ok()) (*stream)->Detach();
      co_return stream;
    }());
  }

  TestAuthority authority_;
  std::shared_ptr<TlsContext> host_ = authority_.Issue(Role::kHost, "host");
  ServerOptions options_ = LoopbackOptions(authority_.Issue(Role::kOrigin, "origin"));
  std::unique_ptr<HttpServer> server_ = *HttpServer::Start(options_, Echo);
};

TEST_F(TlsHttpTest, ReusesAConnectionAndSurvivesARestart) {
  HttpClient client({.tls = host_});
  const Address address{"localhost", server_->port()};
  for (int i = 0; i < 5; ++i) ASSERT_OK(client.Call(address, {.body = "x"}));
  EXPECT_EQ(server_->stats().connections_open, 1);
  options_.listen = AddressOf(*server_);
  server_.reset();
  server_ = *HttpServer::Start(options_, Echo);
  EXPECT_OK(client.Call(address, {}));
}

TEST_F(TlsHttpTest, MayKeepAConnectionToEachServerBeyondItsLimit) {
  const std::unique_ptr<HttpServer> other = *HttpServer::Start(options_, Echo);
  for (const bool keeps : {false, true}) {
    HttpClient client({.tls = host_, .idle_connections_max = 1, .keeps_one_to_each = keeps});
    ASSERT_OK(client.Call(AddressOf(*server_), {}));
    ASSERT_OK(client.Call(AddressOf(*other), {}));
    EXPECT_EQ(client.HasIdleConnection(AddressOf(*server_)), keeps);
    EXPECT_TRUE(client.HasIdleConnection(AddressOf(*other)));
  }
}

TEST_F(TlsHttpTest, SingleConnectionClientNeverReconnects) {
  HttpClient client({.tls = host_, .single_connection = true});
  options_.listen = AddressOf(*server_);
  ASSERT_OK(client.Call(*options_.listen, {}));
  ASSERT_OK(client.Call(*options_.listen, {}));
  server_.reset();
  server_ = *HttpServer::Start(options_, Echo);
  EXPECT_EQ(client.Call(*options_.listen, {}).error().code, Code::kUnavailable);
  EXPECT_EQ(server_->stats().requests, 0);
}

TEST_F(TlsHttpTest, ServesBesideThousandsOfIdleConnections) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  if (limit.rlim_cur < 9000) GTEST_SKIP() << "needs 9,000 descriptors";
  std::vector<std::unique_ptr<Stream>> idle;
  while (idle.size() < 4000) idle.push_back(*ConnectIdle());
  EXPECT_OK(HttpClient({.tls = host_}).Call(AddressOf(*server_), {}));
  EXPECT_GE(server_->stats().connections_open, 4000);
}

// A change of keys wakes the server with nothing to read, as a stale event of the kernel's does.
TEST_F(TlsHttpTest, AConnectionIsIdleUntilARequestsFirstByte) {
  options_.stall_timeout = 50ms;
  server_ = *HttpServer::Start(options_, Echo);
  const Socket socket = *StartConnect(Resolve(AddressOf(*server_))->front());
  ASSERT_EQ(fcntl(socket.fd(), F_SETFL, 0), 0);
  const std::unique_ptr<SSL, void (*)(SSL*)> ssl(SSL_new(host_->native().get()), SSL_free);
  SSL_set_fd(ssl.get(), socket.fd());
  ASSERT_EQ(SSL_connect(ssl.get()), 1);
  ASSERT_EQ(SSL_key_update(ssl.get(), SSL_KEY_UPDATE_NOT_REQUESTED), 1);
  ASSERT_EQ(SSL_do_handshake(ssl.get()), 1);

  std::this_thread::sleep_for(1s);
  ASSERT_FALSE(socket.HungUp());
  constexpr std::string_view kRequest = "GET / HTTP/1.1\r\n\r\n";
  ASSERT_GT(SSL_write(ssl.get(), kRequest.data(), kRequest.size()), 0);
  std::array<char, 12> status{};
  ASSERT_GT(SSL_read(ssl.get(), status.data(), status.size()), 0);
  EXPECT_EQ(std::string_view(status.data(), status.size()), "HTTP/1.1 200");
}

TEST_F(TlsHttpTest, DropsClientsThatNeverSpeakAndRefusesPastTheLimit) {
  options_.connections_max = 1;
  server_ = *HttpServer::Start(options_, Echo);
  const auto first = ConnectIdle();
  EXPECT_FALSE(ConnectIdle().ok());
  EXPECT_EQ(server_->stats().connections_refused, 1);

  options_.head_timeout = 100ms;
  server_ = *HttpServer::Start(options_, Echo);
  const Socket silent = *StartConnect(Resolve(AddressOf(*server_))->front());
  EXPECT_TRUE(Eventually([&] { return silent.HungUp(); }));
}

TEST_F(TlsHttpTest, ServesMetricsAndHealth) {
  const auto metrics =
      *StartMetricsServer({.listen = {"127.0.0.1", 0},
                           .health = []() -> Status {
                             return Fail(Code::kNoSpace, Reason::Named("full"), "the disk is full");
                           },
                           .tls = host_});
  HttpClient plain({});
  EXPECT_NE(
      plain.Call(AddressOf(*metrics), {.target = "/metrics"})->body.find("certificate_expiry"),
      std::string::npos);
  EXPECT_EQ(plain.Call(AddressOf(*metrics), {.target = "/health"})->status, 503);
}

TEST(UnixSocket, IsPrivateWhateverTheLengthOfItsPath) {
  const ScratchDirectory scratch;
  const Path path = scratch.path() / std::string(200, 'd') / "host.sock";
  std::filesystem::create_directory(path.parent_path());
  const auto server = HttpServer::Start({.socket_path = path}, Echo);
  ASSERT_OK(server);
  EXPECT_EQ(std::filesystem::status(path).permissions(), static_cast<std::filesystem::perms>(0600));
  EXPECT_EQ(CallUnix(path, {.body = "hello"})->body, "hello");
}

TEST(UnixSocket, ReplacesOnlyALeftoverSocket) {
  const ScratchDirectory scratch;
  const ServerOptions options{.socket_path = scratch.path() / "host.sock"};
  ASSERT_OK(ListenUnix(options.socket_path, options.socket_mode));
  const auto server = HttpServer::Start(options, Echo);
  ASSERT_OK(server);
  EXPECT_EQ(HttpServer::Start(options, Echo).error().code, Code::kConflict);
  EXPECT_OK(CallUnix(options.socket_path, {}));

  const Path notes = scratch.path() / "notes";
  std::ofstream(notes) << "keep";
  EXPECT_EQ(HttpServer::Start({.socket_path = notes}, Echo).error().code, Code::kInvalid);
  EXPECT_EQ(*PosixFileSystem().ReadFile(notes), "keep");
}

}  // namespace
}  // namespace lacuna::net
