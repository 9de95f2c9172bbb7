// Gets an answer's chutes from the daemon, since a worker can't make a socket.
#pragma once

#include <cstdint>
#include <vector>

#include "host/output/encoder.h"
#include "host/worker/daemon.h"

namespace lacuna::host {

// For one job, and one thread.
class RemoteChutes final : public ChuteSupply {
 public:
  // The last two are what the query may use.
  RemoteChutes(Daemon& daemon, uint64_t memory_bytes, size_t threads)
      : daemon_(daemon), memory_bytes_(memory_bytes), threads_(threads) {}

  Result<std::vector<net::Socket>> Open() override;
  uint64_t parcel_bytes() const override;
  void NoteWait() override;
  void NoteSent(uint64_t bytes_so_far) override;
  // For each piece that goes to the daemon. If chutes could overtake it, it then leaves at once.
  void AfterPiece();

 private:
  Daemon& daemon_;
  const uint64_t memory_bytes_;
  const size_t threads_;
  bool are_open_ = false;
  uint64_t bytes_sent_ = 0;
};

}  // namespace lacuna::host
