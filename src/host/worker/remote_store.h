// The query::ReuseStore of a worker, which asks the daemon.
#pragma once

#include <atomic>

#include "host/worker/daemon.h"
#include "query/reuse/store.h"

namespace lacuna::host {

// For one job.
class RemoteStore final : public query::ReuseStore {
 public:
  explicit RemoteStore(Daemon& daemon) : daemon_(daemon) {}

  std::vector<std::optional<std::string>> Find(std::span<const Digest> keys) override;
  void Keep(const Digest& key, std::string_view value) override;
  void Count(const query::Reused& reused) override;
  void NoteUnrepeatable() override { repeatable_ = false; }

  Daemon& daemon() const { return daemon_; }
  bool repeatable() const { return repeatable_; }

 private:
  Daemon& daemon_;
  std::atomic<bool> repeatable_ = true;
  std::atomic<uint64_t> bytes_kept_ = 0;
};

}  // namespace lacuna::host
