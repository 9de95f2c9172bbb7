#include "net/http/server_connection.h"

#include <linux/sockios.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <array>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <exception>
#include <future>
#include <optional>

#include "base/deference.h"
#include "base/descriptors.h"
#include "base/text.h"
#include "net/http/codec.h"

namespace lacuna::net {
namespace {

using Event = MessageReader::Event;

// To keep a connection, it is worth reading this much of a body that the handler did not want.
constexpr uint64_t kDrainBytesMax = 1 << 20;
constexpr uint64_t kEarlyBodyBytesMax = 16 << 10;
// A server cannot tell when the next small request will come, so it always expects one.
constexpr Duration kDeferenceAfterReplyBegins = std::chrono::seconds(5);
constexpr auto kLinger = std::chrono::seconds(2);

Response Plain(int status, std::string text) {
  return {.status = status, .headers = {{"Content-Type", "text/plain"}}, .body = std::move(text)};
}

// Runs each call on the connection's I/O thread, and waits for it.
class HandledExchange final : public BlockingExchange {
 public:
  // `body` is the request's, if it has been read already.
  HandledExchange(AsyncExchange& inner, int socket, Executor executor,
                  std::optional<std::string> body)
      : inner_(inner), socket_(socket), executor_(std::move(executor)), body_(std::move(body)) {}

  const RequestHead& request() const override { return inner_.request(); }
  const Identity* peer() const override { return inner_.peer(); }
  std::optional<uint32_t> peer_user() const override {
    ucred user{};
    socklen_t size = sizeof user;
    const bool known = ::getsockopt(socket_, SOL_SOCKET, SO_PEERCRED, &user, &size) == 0;
    return known && user.uid != static_cast<uid_t>(-1) ? std::optional(user.uid) : std::nullopt;
  }
  std::stop_token stop_token() const override { return inner_.stop_token(); }

  Result<std::string_view> ReadSome() override {
    if (body_ && !std::exchange(body_given_, true)) return std::string_view(*body_);
    return Await(inner_.ReadSome());
  }
  Result<std::string> ReadBody(uint64_t bytes_max) override {
    if (body_ && body_->size() <= bytes_max && !std::exchange(body_given_, true)) return *body_;
    return Await(inner_.ReadBody(bytes_max));
  }
  Status Respond(const Response& response) override { return Await(inner_.Respond(response)); }
  Status Begin(const ResponseHead& head) override { return Await(inner_.Begin(head)); }
  Status Write(std::string_view bytes) override { return Await(inner_.Write(bytes)); }
  bool WriteWithDescriptors(std::string_view bytes, std::span<const int> descriptors) override {
    return SendDescriptors(socket_, std::format("{:x}\r\n{}\r\n", bytes.size(), bytes),
                           descriptors);
  }
  Status Finish() override { return Await(inner_.Finish()); }
  void HangUp() override { ::shutdown(socket_, SHUT_RDWR); }
  uint64_t UnreadBytes() const override {
    int bytes = 0;
    return ::ioctl(socket_, SIOCOUTQ, &bytes) == 0 ? bytes : 0;
  }

 private:
  template <typename T>
  static Task<> Fulfil(Task<T> task, std::promise<T> promise) {
    promise.set_value(co_await std::move(task));
  }

  template <typename T>
  T Await(Task<T> task) {
    std::promise<T> promise;
    std::future<T> outcome = promise.get_future();
    Spawn(executor_, Fulfil(std::move(task), std::move(promise)));
    return outcome.get();
  }

  AsyncExchange& inner_;
  const int socket_;
  Executor executor_;
  const std::optional<std::string> body_;
  bool body_given_ = false;
};

class ServerExchange final : public AsyncExchange {
 public:
  ServerExchange(const ServerContext& server, Stream& stream, MessageReader& reader,
                 std::stop_token gone)
      : server_(server),
        stream_(stream),
        reader_(reader),
        gone_(std::move(gone)),
        stall_timeout_(server.options.stall_timeout) {}

  // Serves one request, and returns whether the connection can take another.
  Task<bool> Run() {
    const Result<Event> head = co_await NextEvent(After(server_.options.head_timeout));
    if (!head.ok()) {
      if (head.error().code == Code::kCorrupt) co_await RefuseGarbage(head.error());
      co_return false;
    }
    ++server_.requests;
    owes_continue_ = ToLower(request().headers.Find("Expect").value_or("")) == "100-continue";
    try {
      co_await server_.handler.serve(*this);
    } catch (const std::exception& error) {
      spdlog::error("the handler of {} threw: {}", Printable(request().Path()), error.what());
    }
    co_return co_await Conclude();
  }

  const RequestHead& request() const override { return reader_.request(); }
  const Identity* peer() const override { return stream_.peer(); }
  Address remote_address() const override { return stream_.socket().RemoteAddress(); }
  std::stop_token stop_token() const override { return gone_; }
  void SetStallTimeout(std::chrono::milliseconds timeout) override { stall_timeout_ = timeout; }

  Task<Result<std::string_view>> ReadSome() override {
    if (body_ended_) co_return std::string_view();
    if (read_failure_) co_return *read_failure_;
    if (std::exchange(owes_continue_, false) && !framer_) {
      pieces_ = {"HTTP/1.1 100 Continue\r\n\r\n"};
      LACUNA_CO_TRY(co_await Flush());
    }
    const Result<Event> event = co_await NextEvent(Deadline::max());
    if (!event.ok()) co_return read_failure_.emplace(event.error());
    body_ended_ = *event == Event::kEnd;
    body_bytes_read_ += reader_.body().size();
    co_return reader_.body();
  }

  Task<Result<std::string>> ReadBody(uint64_t bytes_max) override {
    std::string body;
    while (std::max<uint64_t>(request().content_length.value_or(0), body.size()) <= bytes_max) {
      LACUNA_CO_ASSIGN(const std::string_view piece, co_await ReadSome());
      if (piece.empty()) co_return body;
      body += piece;
    }
    co_return Fail(Code::kInvalid, Reason::kTooLarge, "the request is larger than the limit of {}",
                   FormatSize(bytes_max));
  }

  Task<Status> Respond(Response response) override {
    QueueHead({response.status, std::move(response.headers), response.body.size()});
    LACUNA_CO_TRY(QueueBody(response.body));
    co_return co_await Finish();
  }

  Task<Status> Begin(ResponseHead head) override {
    QueueHead(head);
    co_return co_await Flush();
  }

  Task<Status> Write(std::string_view bytes) override {
    LACUNA_CO_TRY(QueueBody(bytes));
    co_return co_await Flush();
  }

  Task<Status> Finish() override {
    LACUNA_CHECK(framer_ && !finished_);
    LACUNA_CO_TRY(has_body_ ? framer_->End(pieces_) : Status());
    LACUNA_CO_TRY(co_await Flush());
    finished_ = true;
    co_return Status();
  }

  Task<Status> InBulk(Task<Status> write_body) override {
    const std::shared_ptr<const Executor> bulk = server_.bulk.Borrow();
    if (!bulk) co_return co_await std::move(write_body);
    Deference::OfProcess().DeferUntil(After(kDeferenceAfterReplyBegins));
    std::exception_ptr thrown;
    Status written;
    const auto write = [&]() -> Task<> {
      stream_.Attach(*bulk);
      stream_.SetBulk();
      try {
        written = co_await std::move(write_body);
      } catch (...) {
        thrown = std::current_exception();
      }
      stream_.Detach();
    };
    stream_.Detach();
    co_await boost::asio::co_spawn(*bulk, write(), boost::asio::use_awaitable);
    stream_.Attach(co_await boost::asio::this_coro::executor);
    if (thrown) std::rethrow_exception(thrown);
    co_return written;
  }

  Task<> Offload(std::function<void()> work) override {
    const Signal ended(co_await boost::asio::this_coro::executor);
    std::exception_ptr thrown;
    server_.pool.Run([&] {
      try {
        work();
      } catch (...) {
        thrown = std::current_exception();
      }
      ended.Notify();
    });
    co_await ended.Wait();
    if (thrown) std::rethrow_exception(thrown);
  }

  Task<> RunBlocking(const Handler& handler) override {
    // Reading a short body here spares the handler two switches of thread.
    std::optional<std::string> body;
    if (request().content_length.value_or(UINT64_MAX) <= kEarlyBodyBytesMax && !owes_continue_) {
      Result<std::string> read = co_await ReadBody(kEarlyBodyBytesMax);
      if (read.ok()) body = *std::move(read);  // The handler's own read repeats a failure.
    }
    HandledExchange blocking(*this, stream_.socket().fd(),
                             co_await boost::asio::this_coro::executor, std::move(body));
    co_await Offload([&] { handler(blocking); });
  }

 private:
  Task<Result<Event>> NextEvent(Deadline deadline) {
    while (true) {
      LACUNA_CO_ASSIGN(const Event event, reader_.Next());
      if (event != Event::kNeedBytes) co_return event;
      LACUNA_CO_ASSIGN(
          const size_t received,
          co_await stream_.ReadSome(reader_.Space(), Sooner(deadline, stall_timeout_)));
      reader_.Filled(received);
    }
  }

  bool CanDrain() const {
    const std::optional<uint64_t> length = request().content_length;
    return body_ended_ || (length && *length - body_bytes_read_ <= kDrainBytesMax &&
                           !owes_continue_ && !read_failure_);
  }

  void QueueHead(const ResponseHead& head) {
    LACUNA_CHECK(!framer_);
    keep_alive_ = reader_.keep_alive() && CanDrain();
    has_body_ = StatusHasBody(head.status) && request().method != "HEAD";
    framer_.emplace(head.content_length);
    head_ = FormatResponseHead(head, keep_alive_);
    pieces_ = {head_};
  }

  Status QueueBody(std::string_view bytes) {
    LACUNA_CHECK(framer_ && !finished_);
    return has_body_ ? framer_->Frame(bytes, pieces_) : Status();
  }

  Task<Status> Flush() {
    if (written_.ok()) written_ = co_await stream_.Write(pieces_, stall_timeout_);
    pieces_.clear();
    co_return written_;
  }

  Task<bool> Conclude() {
    if (!framer_) {
      // Not inside the co_await, where GCC 15 evaluates both arms of a conditional.
      Response response = read_failure_ ? Plain(400, read_failure_->message)
                                        : Plain(500, "the request went unanswered");
      static_cast<void>(co_await Respond(std::move(response)));
    }
    if (!finished_) co_return false;
    if (!keep_alive_) {
      if (!body_ended_) co_await Linger();
      co_return false;
    }
    while (!body_ended_) {
      if (!(co_await ReadSome()).ok()) co_return false;
    }
    co_return true;
  }

  Task<> RefuseGarbage(Error error) {
    head_ = FormatResponseHead({400, Plain(400, "").headers, error.message.size()}, false);
    pieces_ = {head_, error.message};
    if ((co_await Flush()).ok()) co_await Linger();
  }

  // Closing on a client that is still sending resets the connection, and it may lose the reply.
  Task<> Linger() {
    const Deadline deadline = After(kLinger);
    shutdown(stream_.socket().fd(), SHUT_WR);
    std::string discarded(16 << 10, '\0');
    while (Clock::now() < deadline) {
      if (!(co_await stream_.ReadSome(discarded, deadline)).ok()) break;
    }
  }

  const ServerContext& server_;
  Stream& stream_;
  MessageReader& reader_;
  const std::stop_token gone_;
  std::chrono::milliseconds stall_timeout_;

  bool owes_continue_ = false;
  bool body_ended_ = false;
  uint64_t body_bytes_read_ = 0;
  std::optional<Error> read_failure_;

  std::optional<BodyFramer> framer_;  // Set once the response has begun.
  std::string head_;
  std::vector<std::string_view> pieces_;
  Status written_;
  bool has_body_ = true;
  bool keep_alive_ = false;
  bool finished_ = false;
};

}  // namespace

Task<> ServeRequests(ServerContext server, Stream& stream, std::stop_token gone) {
  MessageReader reader(MessageReader::Kind::kRequests);
  while (true) {
    if (!reader.has_unparsed_bytes()) {
      reader.Release();
      const Deadline idle_end = Sooner(Deadline::max(), server.options.idle_timeout);
      if (!(co_await stream.WaitReadable(idle_end)).ok()) co_return;
      // A wake-up may bring nothing, and a request's limits count only from its first byte.
      const Result<size_t> received = co_await stream.ReadSome(reader.Space(), idle_end);
      if (!received.ok()) co_return;
      reader.Filled(*received);
    }
    ServerExchange exchange(server, stream, reader, gone);
    if (!co_await exchange.Run()) co_return;
  }
}

}  // namespace lacuna::net
