// What origins and their operators say to origins, beyond net/wire.h. All of it is JSON, by POST.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "net/wire.h"
#include "net/wire_json.h"
#include "origin/catalog/records.h"

namespace lacuna::net {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BlobId, kind, digest)

}  // namespace lacuna::net

namespace lacuna::origin {

// For origins only.
inline constexpr std::string_view kTierPrefix = "/v1/tier/";
inline constexpr std::string_view kStatusPath = "/v1/tier/status";    // net::OriginStatus
inline constexpr std::string_view kLedgerPath = "/v1/tier/ledger";    // LedgerReply
inline constexpr std::string_view kRecordsPath = "/v1/tier/records";  // RecordsRequest, Reply
inline constexpr std::string_view kWitnessPath = "/v1/tier/witness";  // Mark, WitnessReply
inline constexpr std::string_view kHoldPath = "/v1/tier/hold";        // HoldRequest, Reply

// For origins, and publishers of every table.
inline constexpr std::string_view kAdminPrefix = "/v1/admin/";
inline constexpr std::string_view kStandingPath = "/v1/admin/standing";  // StandingRequest
inline constexpr std::string_view kRecoverPath = "/v1/admin/recover";    // net::TableList

// Each reply names the process that sent it, so that an origin with two addresses counts once.

struct LedgerReply {
  std::string instance;
  bool whole = false;  // See Ledger::whole().
  Summary summary;
};

struct RecordsRequest {
  std::string table;
  uint64_t first = 0;
  uint64_t count = 0;
};

struct RecordsReply {
  std::vector<Record> records;
};

// A point in a table's history, which a ledger has reached or not.
struct Mark {
  std::string table;
  uint64_t number = 0;
  Digest root;
  uint64_t retention_revision = 0;
};

struct WitnessReply {
  std::string instance;
};

struct HoldRequest {
  std::string table;
  std::vector<net::BlobId> blobs;
  // If not empty, fetch what is absent from other origins, under a lease for this stage.
  std::string fetch_for_stage;
};

struct HoldReply {
  std::string instance;
  std::vector<bool> present;
};

struct StandingRequest {
  std::string address;
  Standing standing = Standing::kActive;
};

NLOHMANN_JSON_SERIALIZE_ENUM(Standing, {{Standing::kActive, "active"},
                                        {Standing::kRetiring, "retiring"},
                                        {Standing::kForgotten, "forgotten"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Record, number, root, parent, uuid, time_ms, operation,
                                   publisher, commit_id, stage)

// A compare-and-set compares text, so a state stored without the last two fields must keep its own.
inline void to_json(nlohmann::json& out, const Retention& retention) {
  out = {{"revision", retention.revision},
         {"expired_below", retention.expired_below},
         {"spared", retention.spared},
         {"kept", retention.kept}};
  if (retention.seen_through == 0) return;
  out["seen_through"] = retention.seen_through;
  out["unseen"] = retention.unseen;
}

inline void from_json(const nlohmann::json& in, Retention& retention) {
  in.at("revision").get_to(retention.revision);
  in.at("expired_below").get_to(retention.expired_below);
  in.at("spared").get_to(retention.spared);
  in.at("kept").get_to(retention.kept);
  if (!in.contains("seen_through")) return;
  in.at("seen_through").get_to(retention.seen_through);
  in.at("unseen").get_to(retention.unseen);
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TableState, head, root, retention, epoch)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Seat, standing, revision)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Roster, seats)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Summary, roster, tables)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LedgerReply, instance, whole, summary)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RecordsRequest, table, first, count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RecordsReply, records)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Mark, table, number, root, retention_revision)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(WitnessReply, instance)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HoldRequest, table, blobs, fetch_for_stage)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HoldReply, instance, present)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StandingRequest, address, standing)

template <typename Message>
Result<Message> ParseReply(const Result<std::string>& reply) {
  LACUNA_TRY(reply);
  return net::FromJson<Message>(*reply);
}

}  // namespace lacuna::origin
