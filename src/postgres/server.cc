#include "postgres/server.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <list>
#include <system_error>
#include <thread>
#include <utility>
#include <vector>

#include "base/hash.h"
#include "base/mutex.h"
#include "postgres/session.h"
#include "postgres/wire.h"

namespace lacuna::postgres {
namespace {

constexpr std::chrono::seconds kLoginWaitMax(10);
// Beyond the sessions, for clients that are logging in or have come to cancel a query.
constexpr size_t kArrivalsMax = 64;
constexpr int kStopCheckMillis = 200;

struct Client {
  const std::string key = RandomBytes(8);  // What the protocol calls a process id and a secret.
  std::atomic<bool> cancelled = false;
  std::atomic<bool> in_session = false;
  std::atomic<bool> done = false;
  std::jthread thread;
};

Error CannotAdmit(const Error& cause) {
  spdlog::warn("turned a client away: {}", cause.message);
  return SqlError("57P03", "this server can admit nobody now; its log has the cause");
}

class Server {
 public:
  Server(const ServerOptions& options, std::stop_token stop)
      : options_(options), stop_(std::move(stop)) {}
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;
  ~Server() {
    for (Client& client : clients_) client.thread = {};
  }

  void Accept(const net::Socket& listener, bool is_guest) {
    net::Socket socket(::accept4(listener.fd(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (socket.fd() < 0) return;
    const int on = 1;
    ::setsockopt(socket.fd(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    ::setsockopt(socket.fd(), SOL_SOCKET, SO_KEEPALIVE, &on, sizeof on);
    const MutexLock lock(mutex_);
    clients_.remove_if([](const Client& client) { return client.done.load(); });
    if (clients_.size() >= options_.connections_max + kArrivalsMax) return;
    Client& client = clients_.emplace_back();
    try {
      client.thread = std::jthread([this, &client, is_guest, socket = std::move(socket)]() mutable {
        Connection connection(std::move(socket), stop_);
        if (const Status status = Talk(connection, client, is_guest); !status.ok()) {
          AppendError(connection.out(), "FATAL", status.error());
          connection.SetDeadline(After(kLoginWaitMax));
          std::ignore = connection.Flush();
        }
        client.in_session = false;
        client.done = true;
      });
    } catch (const std::system_error& error) {
      spdlog::warn("turned a client away: {}", error.what());
      clients_.pop_back();
    }
  }

 private:
  Status Talk(Connection& connection, Client& self, bool is_guest) {
    connection.SetDeadline(After(kLoginWaitMax));
    const Result<Door> door = is_guest ? options_.load_door() : Door();
    if (!door.ok()) return CannotAdmit(door.error());
    LACUNA_ASSIGN(const Login login,
                  LogIn(connection, is_guest ? &*door : nullptr, options_.settings));
    {
      const MutexLock lock(mutex_);
      if (login.cancel_key) {
        for (Client& client : clients_) {
          if (client.key == *login.cancel_key) client.cancelled = true;
        }
        return {};
      }
      const size_t sessions = std::ranges::count_if(
          clients_, [](const Client& client) { return client.in_session.load(); });
      if (sessions >= options_.connections_max)
        return SqlError("53300", "sorry, too many clients already");
      self.in_session = true;
    }
    connection.SetDeadline(Deadline::max());
    const std::string serial = connection.certificate_serial();
    const CallHost call_host = [&](HostRequest request) {
      if (is_guest && request.call == "query")
        request.body.update({{"guest", true}, {"certificate", serial}});
      return options_.call_host(std::move(request));
    };
    if (!serial.empty()) {
      // Only the host hears of revocations. It checks each query too, so other errors can pass.
      const auto patience = [&] { return connection.HungUp() ? Status(net::Closed()) : Status(); };
      const Status asked = Answer::Start(call_host, {{"sql", "SELECT 1"}}, patience).status();
      if (!asked.ok() && asked.error().reason == Reason::kRevoked)
        return SqlError("28000", "{}", asked.error().message);
    }
    Message(connection.out(), 'K').Bytes(self.key);
    const auto may_stay = [&] {
      return is_guest && serial.empty() ? CheckPasswordStands(*door, login.settings.Get("user"))
                                        : Status();
    };
    return RunSession(connection, login.settings, call_host, may_stay, self.cancelled);
  }

  Status CheckPasswordStands(const Door& passed, const std::string& user) const {
    const Result<Passwords> now = options_.load_passwords();
    if (!now.ok()) return CannotAdmit(now.error());
    const auto own = now->find(user);
    if (own != now->end() && own->second == passed.passwords.at(user)) return {};
    return SqlError("28000", "the password of this session has been removed or changed");
  }

  const ServerOptions& options_;
  const std::stop_token stop_;
  Mutex mutex_;
  std::list<Client> clients_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace

Status Serve(const ServerOptions& options, const std::stop_token& stop) {
  std::signal(SIGPIPE, SIG_IGN);  // OpenSSL writes without MSG_NOSIGNAL.
  using std::filesystem::perms;
  net::Socket tcp;
  if (options.listen) {
    LACUNA_ASSIGN(tcp, net::ListenTcp(*options.listen));
    spdlog::info("listening on {}", tcp.LocalAddress().ToString());
  }
  LACUNA_ASSIGN(const net::Socket local,
                net::ListenUnix(options.socket, perms::owner_read | perms::owner_write));
  spdlog::info("connect with: psql -h {}", options.socket.parent_path().string());
  Server server(options, stop);
  while (!stop.stop_requested()) {
    std::array<pollfd, 2> listeners = {
        {{.fd = local.fd(), .events = POLLIN}, {.fd = tcp.fd(), .events = POLLIN}}};
    ::poll(listeners.data(), listeners.size(), kStopCheckMillis);
    if (listeners[0].revents != 0) server.Accept(local, /*is_guest=*/false);
    if (listeners[1].revents != 0) server.Accept(tcp, /*is_guest=*/true);
  }
  ::unlink(options.socket.c_str());
  return {};
}

}  // namespace lacuna::postgres
