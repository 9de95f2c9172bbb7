// What a chunk costs on its way through a host, beside the cheapest way that we know of.
// `bench_byte_path FOLDER` prints seconds a GB for TLS, and for writing and reading a sparse file.
#include <fcntl.h>
#include <openssl/evp.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <ctime>
#include <format>
#include <functional>
#include <iostream>
#include <memory>
#include <random>
#include <span>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "net/net_testing.h"
#include "net/transport/channel.h"

namespace lacuna::net {
namespace {

constexpr size_t kBlockBytes = 4096;
constexpr size_t kRecordBytes = 16 << 10;
constexpr size_t kTagBytes = 16;
constexpr size_t kSliceBytes = 8 * kRecordBytes;
// As much as a host has in transit, so no core's own cache holds it.
constexpr size_t kRingBytes = 64 << 20;
constexpr size_t kTotalBytes = 8 * kRingBytes;
constexpr size_t kChunkBytes = 334'000;
constexpr size_t kFiles = 8;
constexpr size_t kThreads = 4;

struct Cost {
  double processor_seconds = 0;
  double wall_seconds = 0;

  void Add(const std::function<void()>& work) {
    const std::clock_t before = std::clock();
    const Deadline began = Clock::now();
    work();
    processor_seconds += static_cast<double>(std::clock() - before) / CLOCKS_PER_SEC;
    wall_seconds += Seconds(Clock::now() - began);
  }
  void Print(std::string_view name) const {
    std::cout << std::format("{}: {:.2f} processor, {:.2f} wall\n", name,
                             processor_seconds * 1e9 / kTotalBytes,
                             wall_seconds * 1e9 / kTotalBytes);
  }
};

// Passes the ring's slices through a connection, in turns on one thread.
void TimeTransfer(std::string_view name, std::span<char> ring,
                  const std::function<void(std::string_view)>& send,
                  const std::function<void(std::span<char>)>& receive) {
  Cost sending;
  Cost receiving;
  for (size_t at = 0; at < kTotalBytes; at += kSliceBytes) {
    sending.Add([&] { send({&ring[at % kRingBytes], kSliceBytes}); });
    receiving.Add(
        [&] { receive(ring.subspan((at + (kRingBytes / 2)) % kRingBytes, kSliceBytes)); });
  }
  sending.Print(std::format("{}, sending", name));
  receiving.Print(std::format("{}, receiving", name));
}

std::pair<Socket, Socket> Connection() {
  const Socket listening = *ListenTcp({.host = "127.0.0.1"});
  Socket near = *StartConnect(Resolve(listening.LocalAddress())->front());
  pollfd wanted{.fd = listening.fd(), .events = POLLIN};
  ::poll(&wanted, 1, -1);
  return {std::move(near), Socket(::accept4(listening.fd(), nullptr, nullptr, SOCK_NONBLOCK))};
}

void TimeTls(std::span<char> ring) {
  const TestAuthority authority;
  auto [near, far] = Connection();
  Channel client(std::move(near), authority.Issue(Role::kHost, "client"), Role::kHost);
  Channel server(std::move(far), authority.Issue(Role::kHost, "server"), std::nullopt);
  for (bool client_done = false, server_done = false; !client_done || !server_done;) {
    client_done = *client.Handshake();
    server_done = *server.Handshake();
  }
  const auto send = [&](std::string_view slice) {
    Unwritten rest({&slice, 1});
    LACUNA_CHECK(server.Write(rest).ok() && !server.has_backlog());
  };
  TimeTransfer("TLS", ring, send, [&](std::span<char> room) {
    while (!room.empty()) room = room.subspan(*client.Read(room, room.size()));
  });
}

// The bound for a record layer of our own: AES-GCM between the socket's buffer and the chunk's.
// It only measures, and reuses its nonce.
void TimeBareRecords(std::span<char> ring) {
  const auto [near, far] = Connection();
  const std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> cipher(EVP_CIPHER_CTX_new(),
                                                                          EVP_CIPHER_CTX_free);
  const std::array<unsigned char, kTagBytes> zeros{};
  EVP_CipherInit_ex(cipher.get(), EVP_aes_128_gcm(), nullptr, zeros.data(), zeros.data(), 1);
  const auto convert = [&](const char* from, char* to, char* tag, bool seals) {
    auto* const out = reinterpret_cast<unsigned char*>(to);
    int count = 0;
    EVP_CipherInit_ex(cipher.get(), nullptr, nullptr, nullptr, zeros.data(), seals ? 1 : 0);
    EVP_CipherUpdate(cipher.get(), nullptr, &count, zeros.data(), 5);
    EVP_CipherUpdate(cipher.get(), out, &count, reinterpret_cast<const unsigned char*>(from),
                     kRecordBytes);
    if (!seals) EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag);
    LACUNA_CHECK(EVP_CipherFinal_ex(cipher.get(), out, &count) == 1);
    if (seals) EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag);
  };
  constexpr size_t kRecords = kSliceBytes / kRecordBytes;
  std::string wire(kRecords * (kRecordBytes + kTagBytes), '\0');
  const auto record = [&](size_t i) { return &wire[i * (kRecordBytes + kTagBytes)]; };
  const auto send = [&](std::string_view slice) {
    for (size_t i = 0; i < kRecords; ++i)
      convert(&slice[i * kRecordBytes], record(i), record(i) + kRecordBytes, true);
    LACUNA_CHECK(::send(far.fd(), wire.data(), wire.size(), 0) == std::ssize(wire));
  };
  TimeTransfer("bare records", ring, send, [&](std::span<char> room) {
    for (size_t filled = 0; filled < wire.size();)
      filled += std::max<ssize_t>(0, ::recv(near.fd(), &wire[filled], wire.size() - filled, 0));
    for (size_t i = 0; i < kRecords; ++i)
      convert(record(i), &room[i * kRecordBytes], record(i) + kRecordBytes, false);
  });
}

void ForEachChunk(const std::function<void(size_t file, size_t offset, size_t in_ring)>& work) {
  LACUNA_CHECK(ParallelFor(kTotalBytes / kChunkBytes, kThreads, [&](size_t chunk) {
                 // Every other chunk of a file is a hole. A buffer is aligned as its chunk is.
                 const size_t offset = chunk / kFiles * 2 * kChunkBytes;
                 const size_t block = chunk * kChunkBytes % (kRingBytes - (2 * kChunkBytes));
                 work(chunk % kFiles, offset,
                      (block / kBlockBytes * kBlockBytes) + (offset % kBlockBytes));
                 return Status();
               }).ok());
}

void Scan(const std::function<void(size_t, size_t, size_t, char*)>& fetch) {
  ForEachChunk([&](size_t file, size_t offset, size_t in_ring) {
    thread_local std::string buffer(kChunkBytes, '\0');
    fetch(file, offset, in_ring, buffer.data());
    LACUNA_CHECK(FastHash(buffer) != 0);
  });
}

// Direct writes take whole blocks, which is their best case: no neighbour shares one here.
void TimeFiles(const Path& folder, std::span<char> ring, bool direct) {
  const std::string name = direct ? "direct" : "buffered";
  std::vector<Socket> writers;  // Any descriptor will do.
  std::vector<Socket> readers;
  for (size_t file = 0; file < kFiles; ++file) {
    const Path path = folder / std::format("byte-path-{}-{}", ::getpid(), file);
    writers.emplace_back(::open(path.c_str(), O_RDWR | O_CREAT | (direct ? O_DIRECT : 0), 0600));
    readers.emplace_back(::open(path.c_str(), O_RDONLY));
    ::unlink(path.c_str());
    LACUNA_CHECK(::ftruncate(writers.back().fd(), 2 * kTotalBytes / kFiles) == 0);
  }
  Cost writing;
  writing.Add([&] {
    ForEachChunk([&](size_t file, size_t offset, size_t in_ring) {
      const size_t head = direct ? offset % kBlockBytes : 0;
      const size_t tail = direct ? -(offset + kChunkBytes) % kBlockBytes : 0;
      const auto place = static_cast<off_t>(offset - head);
      const int fd = writers[file].fd();
      LACUNA_CHECK(::pwrite(fd, &ring[in_ring - head], head + kChunkBytes + tail, place) > 0);
      if (!direct) ::sync_file_range(fd, place, kChunkBytes, SYNC_FILE_RANGE_WRITE);
    });
    for (const Socket& writer : writers) ::fdatasync(writer.fd());
  });
  writing.Print(name + " writes and syncs");
  Cost reading;
  reading.Add([&] {
    Scan([&](size_t file, size_t offset, size_t /*in_ring*/, char* buffer) {
      LACUNA_CHECK(::pread(readers[file].fd(), buffer, kChunkBytes, static_cast<off_t>(offset)) >
                   0);
    });
  });
  reading.Print("the next checked read");
}

void TimeSharedBuffers(std::span<char> ring) {
  Cost copying;
  copying.Add([&] {
    Scan([&](size_t /*file*/, size_t /*offset*/, size_t in_ring, char* buffer) {
      std::memcpy(buffer, &ring[in_ring], kChunkBytes);
    });
  });
  copying.Print("a checked copy from shared memory");
}

}  // namespace
}  // namespace lacuna::net

int main(int argc, char** argv) {
  namespace net = lacuna::net;
  if (argc != 2) {
    std::cerr << "usage: bench_byte_path FOLDER\n";
    return 2;
  }
  std::vector<char> memory(net::kRingBytes + net::kBlockBytes);
  std::ranges::generate(memory, std::minstd_rand(std::random_device()()));
  void* start = memory.data();
  size_t size = memory.size();
  const std::span ring(
      static_cast<char*>(std::align(net::kBlockBytes, net::kRingBytes, start, size)),
      net::kRingBytes);
  net::TimeTls(ring);
  net::TimeBareRecords(ring);
  for (const bool direct : {false, true}) net::TimeFiles(argv[1], ring, direct);
  net::TimeSharedBuffers(ring);
}
