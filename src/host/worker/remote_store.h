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
  void PrepareToClaim() override;
  std::vector<std::optional<std::string>> FindClaims(std::span<const Digest> keys) override;
  bool RelyOn(std::span<const Digest> keys, const query::Reused& covered) override;
  void Claim(const query::NewClaims& claims) override;

  // The claims that the job has relied on, and what they cover. Only planning changes these.
  const std::vector<Digest>& relied_on() const { return relied_on_; }
  const query::Reused& covered() const { return covered_; }

  Daemon& daemon() const { return daemon_; }
  bool repeatable() const { return repeatable_; }

 private:
  Daemon& daemon_;
  std::atomic<bool> repeatable_ = true;
  std::atomic<uint64_t> bytes_kept_ = 0;
  std::vector<Digest> relied_on_;
  query::Reused covered_;
};

}  // namespace lacuna::host
