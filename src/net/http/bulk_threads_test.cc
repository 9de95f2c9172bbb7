#include "net/http/bulk_threads.h"

#include <gtest/gtest.h>

#include <atomic>
#include <string>
#include <thread>

#include "net/http/async_exchange.h"
#include "net/http/client.h"
#include "net/net_testing.h"

namespace lacuna::net {
namespace {

TEST(BulkThreadsTest, AThreadStartsOnlyWhileAllAreBorrowed) {
  EXPECT_EQ(BulkThreads(0).Borrow(), nullptr);
  BulkThreads threads(2);
  const Executor* const first = threads.Borrow().get();
  const auto one = threads.Borrow();
  EXPECT_EQ(one.get(), first);
  const auto two = threads.Borrow();
  EXPECT_NE(two, one);
  const auto three = threads.Borrow();
  EXPECT_TRUE(three == one || three == two);
}

TEST(BulkThreadsTest, ALargeBodyIsWrittenOnAnotherThreadAndItsConnectionIsUsedAgain) {
  const TestAuthority authority;
  const std::string body(8 << 20, 'x');
  std::atomic<int> moved = 0;
  const auto write = [&](AsyncExchange& exchange, std::thread::id asked_on) -> Task<Status> {
    if (std::this_thread::get_id() != asked_on) ++moved;
    co_return co_await exchange.Write(body);
  };
  const auto serve = [&](AsyncExchange& exchange) -> Task<> {
    ResponseHead head{.content_length = body.size()};
    Status sent = co_await exchange.Begin(std::move(head));
    if (sent.ok()) sent = co_await exchange.InBulk(write(exchange, std::this_thread::get_id()));
    if (sent.ok()) sent = co_await exchange.Finish();
    EXPECT_TRUE(sent.ok());
  };
  ServerOptions options = LoopbackOptions(authority.Issue(Role::kOrigin, "origin"));
  options.bulk_threads = 1;
  const auto server = *HttpServer::Start(options, AsyncHandler{serve});
  HttpClient client({.tls = authority.Issue(Role::kHost, "host"), .single_connection = true});
  for (int turn = 0; turn < 3; ++turn) {
    const Result<Response> reply = client.Call(AddressOf(*server), {.target = "/"});
    ASSERT_TRUE(reply.ok());
    EXPECT_TRUE(reply->body == body);
  }
  EXPECT_EQ(moved, 3);
}

}  // namespace
}  // namespace lacuna::net
