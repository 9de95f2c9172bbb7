// The least that a host in a herd must do: take chunks over TLS, hash them, write them, pass them
// on over TLS, and sync. `bench_relay FOLDER [CHUNKS]` prints its processor time for each GB,
// with one chunk at a time, which stays in the core's cache, and with batches, which hash faster.
#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <ctime>
#include <format>
#include <iostream>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include "base/bytes.h"
#include "base/hash_many.h"
#include "net/net_testing.h"
#include "net/transport/channel.h"

namespace lacuna::net {
namespace {

constexpr size_t kChunkBytes = 556'000;

void Await(const Socket& socket, short events) {
  pollfd wanted{.fd = socket.fd(), .events = events};
  ::poll(&wanted, 1, -1);
}

void ShakeHands(Channel& channel) {
  while (!*channel.Handshake()) Await(channel.socket(), channel.has_backlog() ? POLLOUT : POLLIN);
}

void Send(Channel& channel, std::string_view chunk) {
  Unwritten rest({&chunk, 1});
  while (channel.Write(rest).ok() && channel.has_backlog()) Await(channel.socket(), POLLOUT);
}

void Receive(Channel& channel, std::span<char> chunk) {
  while (!chunk.empty()) {
    const size_t count = *channel.Read(chunk);
    if (count == 0) Await(channel.socket(), POLLIN);
    chunk = chunk.subspan(count);
  }
}

// The two ends of a connection on loopback.
std::pair<Socket, Socket> Connection() {
  const Socket listening = *ListenTcp({.host = "127.0.0.1"});
  Socket near = *StartConnect(Resolve(listening.LocalAddress())->front());
  Await(listening, POLLIN);
  return {std::move(near), Socket(::accept4(listening.fd(), nullptr, nullptr, SOCK_NONBLOCK))};
}

double ThreadSeconds() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + (static_cast<double>(time.tv_nsec) / 1e9);
}

// Returns the processor time that it took.
double Relay(Channel& in, Channel& out, const char* folder, size_t chunks, size_t at_once,
             const Digest& hash) {
  const Socket file(::open(folder, O_TMPFILE | O_WRONLY, 0600));
  LACUNA_CHECK(file.fd() >= 0);
  std::vector<std::string> batch(at_once, std::string(kChunkBytes, '\0'));
  const std::vector<std::string_view> views(batch.begin(), batch.end());
  const double began = ThreadSeconds();
  for (size_t done = 0; done < chunks; done += at_once) {
    for (std::string& chunk : batch) Receive(in, chunk);
    LACUNA_CHECK(Sha256Each(views) == std::vector(at_once, hash));
    for (const std::string_view chunk : views) {
      LACUNA_CHECK(::write(file.fd(), chunk.data(), chunk.size()) == std::ssize(chunk));
      Send(out, chunk);
    }
  }
  LACUNA_CHECK(::fdatasync(file.fd()) == 0);
  return ThreadSeconds() - began;
}

double SecondsPerGigabyte(const char* folder, size_t chunks, size_t at_once) {
  chunks = (chunks + at_once - 1) / at_once * at_once;
  TestAuthority authority;
  const auto tls = authority.Issue(Role::kHost, "host");
  const std::string chunk = RandomBytes(kChunkBytes);
  auto upstream = Connection();
  auto downstream = Connection();
  Channel source(std::move(upstream.first), tls, Role::kHost);
  Channel in(std::move(upstream.second), tls, std::nullopt);
  Channel out(std::move(downstream.first), tls, Role::kHost);
  Channel sink(std::move(downstream.second), tls, std::nullopt);
  const std::jthread sender([&] {
    ShakeHands(source);
    for (size_t done = 0; done < chunks; ++done) Send(source, chunk);
  });
  const std::jthread receiver([&] {
    ShakeHands(sink);
    std::string arrived(kChunkBytes, '\0');
    for (size_t done = 0; done < chunks; ++done) {
      Receive(sink, arrived);
      LACUNA_CHECK(arrived == chunk);
    }
  });
  ShakeHands(in);
  ShakeHands(out);
  return Relay(in, out, folder, chunks, at_once, Sha256(chunk)) * 1e9 /
         static_cast<double>(chunks * kChunkBytes);
}

}  // namespace
}  // namespace lacuna::net

int main(int argc, char** argv) {
  if (argc < 2) {
    std::cerr << "usage: bench_relay FOLDER [CHUNKS]\n";
    return 2;
  }
  const size_t chunks = argc > 2 ? std::stoul(argv[2]) : 1000;
  lacuna::net::SecondsPerGigabyte(argv[1], chunks, 1);  // Fresh memory is slow.
  for (const size_t at_once : {size_t{1}, size_t{2}, lacuna::kHashLanes}) {
    std::cout << std::format("{} at once: {:.2f} s a GB\n", at_once,
                             lacuna::net::SecondsPerGigabyte(argv[1], chunks, at_once));
  }
}
