// A connection whose packets are all lost while new ones work, as after a move to another network.
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <atomic>
#include <functional>

#include "base/result_testing.h"
#include "net/http/async_exchange.h"
#include "net/http/client.h"
#include "net/net_testing.h"

namespace lacuna::net {
namespace {

using namespace std::chrono_literals;

// Makes this process's end of the connection from `client` drop all that arrives.
void Deafen(const Address& client) {
  constexpr int kDescriptorsMax = 1024;
  sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog program{.len = 1, .filter = &drop};
  for (int fd = 0; fd < kDescriptorsMax; ++fd) {
    sockaddr_in peer{};
    socklen_t size = sizeof peer;
    // NOLINTNEXTLINE(*-reinterpret-cast)
    if (::getpeername(fd, reinterpret_cast<sockaddr*>(&peer), &size) == 0 &&
        peer.sin_family == AF_INET && ntohs(peer.sin_port) == client.port) {
      ASSERT_EQ(::setsockopt(fd, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program), 0);
      return;
    }
  }
  FAIL() << "no such connection";
}

class DeadConnectionTest : public testing::Test {
 protected:
  Result<Response> Call(Request request) {
    // Waiting the silence out can't pass.
    return client_.Call(AddressOf(*server_), request, {.stall_timeout = 10min});
  }

  Task<> Serve(AsyncExchange& exchange) {
    const std::string path(exchange.request().Path());
    const int call = ++calls_;
    port_ = exchange.remote_address().port;
    if (path == "/cut" && call == 2) {
      co_await SleepUntil(After(300ms));  // So that the request is acknowledged.
      Deafen(exchange.remote_address());
      co_await SleepUntil(Deadline::max(), exchange.stop_token());
      co_return;
    }
    if (path == "/slow") co_await SleepUntil(After(4s));
    const Result<std::string> body = co_await exchange.ReadBody(kUploadBytes);
    if (!body.ok()) co_return;
    Response response{.body = std::to_string(body->size())};
    std::ignore = co_await exchange.Respond(std::move(response));
  }

  Request Upload(std::string target) {
    return {.method = "PUT",
            .target = std::move(target),
            .source = [rest = std::string_view(upload_)]() mutable -> Result<std::string_view> {
              return std::exchange(rest, {});
            },
            .source_length = kUploadBytes};
  }

  static constexpr size_t kUploadBytes = 16 << 20;
  const std::string upload_ = std::string(kUploadBytes, 'x');
  std::atomic<int> calls_ = 0;
  std::atomic<uint16_t> port_ = 0;
  TestAuthority authority_;
  HttpClient client_{{.tls = authority_.Issue(Role::kHost, "host"), .server_role = Role::kOrigin}};
  const std::unique_ptr<HttpServer> server_ =
      *HttpServer::Start(LoopbackOptions(authority_.Issue(Role::kOrigin, "origin")),
                         AsyncHandler{std::bind_front(&DeadConnectionTest::Serve, this)});
};

TEST_F(DeadConnectionTest, RequestThatIsLostIsSentAgain) {
  ASSERT_OK(Call({.target = "/"}));
  Deafen({.port = port_});
  EXPECT_OK(Call({.target = "/"}));
  EXPECT_EQ(calls_, 2);
}

TEST_F(DeadConnectionTest, RequestThatAwaitsItsAnswerIsSentAgain) {
  ASSERT_OK(Call({.target = "/"}));
  EXPECT_OK(Call({.target = "/cut"}));
  EXPECT_EQ(calls_, 3);
}

TEST_F(DeadConnectionTest, UploadEndsAsIfClosedAndTheNextWorks) {
  ASSERT_OK(Call({.target = "/"}));
  Deafen({.port = port_});
  EXPECT_EQ(Call(Upload("/")).error().reason, Reason::kClosed);
  EXPECT_EQ(Call(Upload("/")).value().body, std::to_string(kUploadBytes));
}

TEST_F(DeadConnectionTest, ServerThatOnlyDoesNotReadIsWaitedFor) {
  EXPECT_EQ(Call(Upload("/slow")).value().body, std::to_string(kUploadBytes));
  EXPECT_EQ(calls_, 1);
}

}  // namespace
}  // namespace lacuna::net
