// Asks the origins for the latest versions, and checks them against the version floor. It owns the
// other parts of what this host knows of versions.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/result.h"
#include "fill/filler.h"
#include "format/root.h"
#include "format/token.h"
#include "host/freshness/brief_asks.h"
#include "host/freshness/heard.h"
#include "host/freshness/holds.h"
#include "host/freshness/inquiries.h"
#include "host/freshness/lineage.h"
#include "host/freshness/pinned.h"
#include "host/freshness/releases.h"
#include "host/freshness/resolver.h"
#include "host/freshness/silence.h"
#include "mirror/mirror.h"
#include "net/moment_wire.h"
#include "net/tier.h"

namespace lacuna::host {

namespace stream {
class Streamer;
}

// Thread-safe. Its arguments must outlive it.
class Heads {
 public:
  Heads(mirror::Mirror& mirror, net::Tier& tier, fill::Filler& filler, stream::Streamer& streamer);

  net::Tier& tier() const { return tier_; }
  mirror::Mirror& mirror() const { return mirror_; }
  stream::Streamer& streamer() const { return streamer_; }
  BriefAsks& brief_asks() { return brief_asks_; }
  Heard& heard() { return heard_; }
  const Heard& heard() const { return heard_; }
  Inquiries& inquiries() { return inquiries_; }
  Resolver& resolver() { return resolver_; }
  Lineage& lineage() { return lineage_; }
  Holds& holds() { return holds_; }
  Releases& releases() { return releases_; }

  // Asks an origin, every time, for the heads of one moment. Refuses as stale without a reply by
  // the deadline, or if a head is not the floor or one of its descendants. The deadline does not
  // cover fetching the roots. `preview` is for a caller that will go on to read the versions, and
  // has the NamesInSql of its query. The heads must also descend from `ancestors`. What frames have
  // brought of the heads is stored before it returns.
  //
  // A check by its own request also tells the host whether it is in a crowd, which a query that may
  // fetch much needs to know. A subscription reads what frames bring, so it asks on their stream.
  enum class Way : uint8_t { kOwnRequest, kStreamIfAny };
  Result<std::vector<Pinned>> PinLatest(std::span<const std::string> tables,
                                        const net::Limit& limit,
                                        const std::vector<std::string>* preview = nullptr,
                                        std::span<const format::Token> ancestors = {},
                                        Way way = Way::kOwnRequest);
  // Two guesses at the result of PinLatest. Neither is `latest`, and neither changes what this host
  // has heard or stored. The first asks nobody. The second asks an origin what it has heard, which
  // needs no catalog, and fails if that is behind this host or of another history.
  std::optional<Pinned> Likeliest(const std::string& table) const;
  Result<std::vector<Pinned>> Announced(std::span<const std::string> tables,
                                        const net::Limit& limit,
                                        std::span<const std::string> preview);
  // How long origins have lately taken to vouch.
  Duration UsualCheckTime() const { return usual_check_time_; }
  const Silence& silence() const { return silence_; }

  // Moves the table's floor to the origins' head, wherever that is, and returns it. Empty if the
  // origins have no such table any more, in which case the floor is dropped.
  Result<std::optional<format::Token>> AcceptHistory(const std::string& table,
                                                     const std::stop_token& stop);

  // It is told of each table whose history is accepted. Set it before any query.
  void OnAccepted(std::function<void(const std::string& table)> tell) { tell_ = std::move(tell); }
  // Each has made the pins forget some tags, of which an origin may confirm most.
  uint64_t histories_accepted() const { return resolver_.histories_forgotten(); }

 private:
  Result<net::HeadsReply> AskHeads(const net::HeadsRequest& request, const net::Limit& limit,
                                   Way way = Way::kOwnRequest);
  Result<bool> Descends(const format::Token& later, const format::Token& earlier,
                        const std::stop_token& stop);
  uint64_t NewestNumber(const std::string& table) const;
  Result<std::shared_ptr<const format::Root>> PeekAtRoot(const format::Token& token,
                                                         const net::Limit& limit);
  Status CheckHead(const net::HeadsReply::Found& found, const std::optional<format::Token>& floor,
                   const std::string& uuid, const std::stop_token& stop);
  Result<bool> HeedOperator(const net::HeadsReply& reply,
                            std::span<const net::HeadsRequest::Wanted> floors,
                            const std::map<std::string, int64_t>& heeded,
                            const std::stop_token& stop);
  Result<std::optional<format::Token>> MoveFloorToHead(const std::string& table,
                                                       Releases::Asker asker,
                                                       const std::stop_token& stop);

  mirror::Mirror& mirror_;
  net::Tier& tier_;
  stream::Streamer& streamer_;
  BriefAsks brief_asks_{tier_};
  Heard heard_{mirror_.floor()};
  Inquiries inquiries_;
  Resolver resolver_{mirror_, tier_, brief_asks_, inquiries_, heard_};
  Lineage lineage_{mirror_, tier_, brief_asks_, resolver_};
  Releases releases_;
  Holds holds_;
  Silence silence_;
  std::function<void(const std::string&)> tell_ = [](const std::string&) {};
  std::atomic<Duration> usual_check_time_{};
};

}  // namespace lacuna::host
