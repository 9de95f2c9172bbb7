#include "host/worker/remote_chutes.h"

#include <algorithm>

namespace lacuna::host {
namespace {

// Each chute holds a parcel, and so at least a batch. Together they take about a 16th of the
// memory.
constexpr uint64_t kMemoryPerChute = uint64_t{96} << 20;
constexpr uint64_t kParcelPartsOfMemory = 512;
constexpr uint64_t kParcelBytesMin = uint64_t{1} << 20;
constexpr uint64_t kParcelBytesMax = uint64_t{8} << 20;

}  // namespace

Result<std::vector<net::Socket>> RemoteChutes::Open() {
  ByteWriter count;
  count.U64(std::max<uint64_t>(std::min<uint64_t>(memory_bytes_ / kMemoryPerChute, threads_), 1));
  LACUNA_TRY(daemon_.Call(Kind::kOpenChutes, count.view()));
  std::vector<net::Socket> sockets = daemon_.TakeSockets();
  are_open_ = !sockets.empty();
  return sockets;
}

uint64_t RemoteChutes::parcel_bytes() const {
  return std::clamp(memory_bytes_ / kParcelPartsOfMemory, kParcelBytesMin, kParcelBytesMax);
}

void RemoteChutes::NoteWait() { daemon_.Tell(Kind::kChuteWait); }

void RemoteChutes::NoteSent(uint64_t bytes_so_far) {
  bytes_sent_ = bytes_so_far;
  ByteWriter out;
  out.U64(bytes_sent_);
  daemon_.Tell(Kind::kChuteSent, out.view());
}

void RemoteChutes::AfterPiece() {
  if (are_open_) NoteSent(bytes_sent_);
}

}  // namespace lacuna::host
