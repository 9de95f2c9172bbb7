#include "host/freshness/drop_watch.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/text.h"

namespace lacuna::host {
namespace {

constexpr Duration kFirstCheck = std::chrono::seconds(2);
constexpr Duration kCheckInterval = std::chrono::seconds(30);

}  // namespace

DropWatch::DropWatch(mirror::Mirror& mirror, net::Tier& tier, Heads& heads,
                     std::shared_ptr<net::TlsContext> tls)
    : mirror_(mirror), tier_(tier), heads_(heads), tls_(std::move(tls)) {
  // A table may have been dropped while the host was down.
  const Duration first = mirror_.usage().files > 0 ? kFirstCheck : kCheckInterval;
  thread_ = std::jthread([this, first](const std::stop_token& stop) {
    for (Duration wait = first; SleepFor(Jitter(wait), stop); wait = kCheckInterval) {
      if (const Status checked = Check(stop); !checked.ok()) {
        spdlog::debug("can't look for dropped tables: {}", checked.error().message);
      }
    }
  });
}

Status DropWatch::Check(const std::stop_token& stop) {
  LACUNA_ASSIGN(const std::vector<mirror::TableUsage> held, mirror_.Tables());
  const net::Identity self = tls_->identity();
  net::HeadsRequest request;
  for (const mirror::TableUsage& usage : held) {
    if (usage.files > 0 && self.MayRead(usage.table)) request.tables.push_back({usage.table});
  }
  if (request.tables.empty()) return {};
  LACUNA_ASSIGN(const net::HeadsReply reply, tier_.Heads(request, {.stop = stop}));
  for (const net::HeadsReply::Found& found : reply.tables) {
    if (found.freed_through > freed_through_[found.table]) LACUNA_TRY(Free(found, stop));
  }
  return {};
}

Status DropWatch::Free(const net::HeadsReply::Found& found, const std::stop_token& stop) {
  const std::optional<format::Token> known = heads_.NewestKnown(found.table);
  // If it has read a later table of that name, that one's chunks stay.
  const bool reads_successor = known && known->number > found.freed_through;
  if (!known && found.version) {
    LACUNA_TRY(heads_.PinNamed({found.table, found.version->token.number}, {.stop = stop}));
  }
  const bool dead_only = reads_successor || (!known && found.version);
  LACUNA_ASSIGN(const mirror::EvictReport report,
                mirror_.Evict({.table = found.table, .dead_only = dead_only}));
  if (dead_only) freed_through_[found.table] = found.freed_through;
  if (report.freed_bytes > 0) {
    spdlog::info("freed {} of the dropped table {}", FormatSize(report.freed_bytes), found.table);
  }
  return {};
}

}  // namespace lacuna::host
