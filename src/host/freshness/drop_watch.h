// Frees what a host holds of tables that were dropped, once they can't be brought back.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <stop_token>
#include <string>
#include <thread>

#include "base/result.h"
#include "host/freshness/heads.h"
#include "mirror/mirror.h"
#include "net/tier.h"
#include "net/tls/tls.h"

namespace lacuna::host {

// Nobody queries a dropped table, so a thread of its own asks the origins from time to time. Pins
// are spared. Its arguments must outlive it.
class DropWatch {
 public:
  DropWatch(mirror::Mirror& mirror, net::Tier& tier, Heads& heads,
            std::shared_ptr<net::TlsContext> tls);

 private:
  Status Check(const std::stop_token& stop);
  Status Free(const net::HeadsReply::Found& found, const std::stop_token& stop);

  mirror::Mirror& mirror_;
  net::Tier& tier_;
  Heads& heads_;
  const std::shared_ptr<net::TlsContext> tls_;
  std::map<std::string, uint64_t> freed_through_;  // Of tables whose name is in use again.
  std::jthread thread_;
};

}  // namespace lacuna::host
