#include "net/transport/crew.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <latch>
#include <string>
#include <thread>
#include <vector>

#include "base/bytes.h"
#include "net/net_testing.h"
#include "net/transport/stream.h"

namespace lacuna::net {
namespace {

using namespace std::chrono_literals;

constexpr size_t kSliceBytes = 200'000;

class CrewTest : public testing::Test {
 protected:
  Task<> Send(Stream& stream) {
    for (size_t at = 0; at < bytes_.size(); at += kSliceBytes) {
      const Status sent =
          co_await stream.Write(std::string_view(bytes_).substr(at, kSliceBytes), 1min);
      EXPECT_TRUE(sent.ok());
    }
  }

  Task<> Receive(Stream& stream) {
    std::string received(bytes_.size(), '\0');
    stream.Expect(received.size());
    for (std::span<char> rest = received; !rest.empty();) {
      const Result<size_t> count = co_await stream.ReadSome(rest, After(1min));
      if (!count.ok()) break;
      rest = rest.subspan(*count);
      ++reads_;  // A sanitizer sees it if two tasks run at once.
    }
    whole_ += received == bytes_ ? 1 : 0;
  }

  Task<> Trade(Task<Result<std::unique_ptr<Stream>>> opening) {
    const std::unique_ptr<Stream> stream = (co_await std::move(opening)).value();
    std::vector<Task<>> halves;
    halves.push_back(Send(*stream));
    halves.push_back(Receive(*stream));
    co_await All(std::move(halves));
  }

  Task<Result<std::unique_ptr<Stream>>> Accept(Listener& listener) {
    Socket socket = (co_await listener.Accept()).value();
    co_return co_await Stream::Accept(tls_, std::move(socket), After(1min));
  }

  Task<Result<std::unique_ptr<Stream>>> Dial(const Listener& listener) {
    return Stream::Connect(tls_, {"127.0.0.1", listener.port()}, Role::kHost, After(1min));
  }

  Crew crew_{3};
  Listener listener_{crew_.executor(), *ListenTcp({.host = "127.0.0.1"})};
  TestAuthority authority_;
  const std::shared_ptr<TlsContext> tls_ = authority_.Issue(Role::kHost, "host");
  const std::string bytes_ = RandomBytes(60 * kSliceBytes);
  size_t reads_ = 0;
  size_t whole_ = 0;
};

TEST_F(CrewTest, StreamsCarryBytesBothWaysAtOnce) {
  Spawn(crew_.executor(), Crew::Apart(Trade(Accept(listener_))));
  Spawn(crew_.executor(), Crew::Apart(Trade(Dial(listener_))));
  crew_.Run();
  EXPECT_EQ(whole_, 2);
}

TEST_F(CrewTest, TasksThatAreApartWorkAsideAtTheSameTime) {
  std::latch all_aside(3);
  const auto waits = [&]() -> Task<> {
    crew_.Aside([&] { all_aside.arrive_and_wait(); });
    ++whole_;
    co_return;
  };
  for (int task = 0; task < 3; ++task) Spawn(crew_.executor(), Crew::Apart(waits()));
  crew_.Run();
  EXPECT_EQ(whole_, 3);
}

TEST_F(CrewTest, TasksRunOneAtATimeAndEachKeepsItsThread) {
  const auto counts = [&]() -> Task<> {
    const pid_t thread = ::gettid();
    for (int turn = 0; turn < 200; ++turn) {
      const size_t before = reads_;
      EXPECT_EQ(::gettid(), thread);
      reads_ = before + 1;
      co_await Yield();
    }
  };
  for (int task = 0; task < 8; ++task) Spawn(crew_.executor(), Crew::Apart(counts()));
  crew_.Run();
  EXPECT_EQ(reads_, 8 * 200);
}

TEST_F(CrewTest, BytesThatAreFewerThanExpectedAreStillRead) {
  const auto sends = [&]() -> Task<> {
    const std::unique_ptr<Stream> stream = (co_await Accept(listener_)).value();
    std::string ask(1, '\0');
    while ((co_await stream->ReadSome(ask, After(1min))).ok()) {
      EXPECT_TRUE((co_await stream->Write("few", 1min)).ok());
    }
  };
  const auto reads = [&]() -> Task<> {
    const std::unique_ptr<Stream> stream = (co_await Dial(listener_)).value();
    stream->Expect(kSliceBytes);
    std::string buffer(kSliceBytes, '\0');
    for (int turn = 0; turn < 3; ++turn) {
      EXPECT_TRUE((co_await stream->Write("?", 1min)).ok());
      reads_ += (co_await stream->ReadSome(buffer, Deadline::max())).value();
    }
  };
  Spawn(crew_.executor(), sends());
  Spawn(crew_.executor(), reads());
  crew_.Run();
  EXPECT_EQ(reads_, 9);
}

}  // namespace
}  // namespace lacuna::net
