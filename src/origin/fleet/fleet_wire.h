// What origins tell each other, and operators, of the hosts and of recent publishes.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "net/summary_wire.h"
#include "net/wire_json.h"

namespace lacuna::origin {

// Both by POST, and only for those who may run the cluster.
inline constexpr std::string_view kFleetPath = "/v1/admin/fleet";  // FleetCursor: EncodeNews()
inline constexpr std::string_view kPublishesPath = "/v1/admin/publishes";  // PublishList

// The last that was heard of a host. On the wire, times are ages, so no clocks need agree.
struct Sighting {
  std::string name;  // In its certificate. That of a transient host goes on with "/INSTANCE".
  Deadline heard;
  std::optional<net::HostSummary> summary;  // Absent until it has sent one.
};
using SightingPtr = std::shared_ptr<const Sighting>;

// From the origin that took the commit.
struct PublishNote {
  std::string table;
  uint64_t number = 0;
  int64_t time_ms = 0;  // The version's.
  std::string operation;
  std::string publisher;
  std::optional<uint32_t> took_ms;  // Absent if the commit had no report.
  std::vector<std::string> slow;    // The origins that it went round.
};

// How much of one origin's news the asker has. The default is none.
struct FleetCursor {
  std::string instance;  // Another process's cursor counts as the default.
  uint64_t after = 0;
  // Once it is set, the origin leaves out what it has only heard from other origins.
  bool caught_up = false;
};

struct FleetNews {
  std::string release;  // The origin's own.
  FleetCursor next;
  bool more = false;
  std::vector<SightingPtr> hosts;
  std::vector<PublishNote> publishes;
};

std::string EncodeNews(const FleetNews& news, Deadline now);
Result<FleetNews> DecodeNews(std::string_view bytes, Deadline now);

// Each host counts once, with net::VersionRead::wait_ms.
struct SiteWaits {
  std::string site;
  uint64_t hosts = 0;
  uint64_t refused = 0;
  std::optional<uint32_t> p50_ms;  // Absent if that host was refused.
  std::optional<uint32_t> p99_ms;
};

struct PublishWaits {
  PublishNote publish;
  std::vector<SiteWaits> sites;
};

struct PublishList {
  std::vector<PublishWaits> publishes;  // Newest first.
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FleetCursor, instance, after, caught_up)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PublishNote, table, number, time_ms, operation, publisher,
                                   took_ms, slow)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SiteWaits, site, hosts, refused, p50_ms, p99_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PublishWaits, publish, sites)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PublishList, publishes)

}  // namespace lacuna::origin
