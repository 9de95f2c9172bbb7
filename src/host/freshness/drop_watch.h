// Frees what a host holds of tables that were dropped, once they can't be brought back.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>

#include "base/executor.h"
#include "base/result.h"
#include "mirror/mirror.h"
#include "net/tier.h"
#include "net/tls/tls.h"

namespace lacuna::host {

// Nobody queries a dropped table, so the heartbeat says when to ask the origins. Pins are spared.
// Its arguments must outlive it.
class DropWatch {
 public:
  DropWatch(mirror::Mirror& mirror, net::Tier& tier, std::shared_ptr<net::TlsContext> tls);

  // For one thread, to call with each net::TierMarks::drops.
  // It asks in the background if that has changed, or if the last time left something to free.
  void Hear(uint64_t mark);

 private:
  using Spans = std::map<uint64_t, uint64_t>;  // The first and last versions of tables.

  // Returns whether there was nothing to free.
  Result<bool> Check(const std::stop_token& stop);
  Status Free(const net::HeadsReply::Found& found, const Spans& freed);

  mirror::Mirror& mirror_;
  net::Tier& tier_;
  const std::shared_ptr<net::TlsContext> tls_;
  std::map<std::string, Spans> freed_;  // Dealt with, under names that have other tables too.
  std::optional<uint64_t> mark_ = 0;
  std::atomic<bool> settled_ = true;
  std::atomic<bool> checking_ = false;
  std::optional<BackgroundJob> job_;
};

}  // namespace lacuna::host
