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
inline constexpr std::string_view kLedgerPath = "/v1/tier/ledger";    // LedgerRequest, Reply
inline constexpr std::string_view kRecordsPath = "/v1/tier/records";  // RecordsRequest, Reply
inline constexpr std::string_view kWitnessPath = "/v1/tier/witness";  // Mark, WitnessReply
inline constexpr std::string_view kHoldPath = "/v1/tier/hold";        // HoldRequest, Reply

// For origins, and publishers of every table.
inline constexpr std::string_view kAdminPrefix = "/v1/admin/";
inline constexpr std::string_view kStandingPath = "/v1/admin/standing";  // StandingRequest
inline constexpr std::string_view kRecoverPath = "/v1/admin/recover";    // net::TableList
inline constexpr std::string_view kVerdictPath = "/v1/admin/verdict";    // Verdict, Verdict
inline constexpr std::string_view kAcceptPath = "/v1/admin/accept-history";

// Each reply names the process that sent it, so that an origin with two addresses counts once.

struct LedgerRequest {
  uint64_t fingerprint = 0;  // Of the asker's ledger. If they agree, tables and tags are left out.
  // Set once the catalog is known to have lost something. The origin then first finishes any read
  // of the catalog that is under way, and takes this roster in.
  std::optional<Roster> restoring;
};

struct LedgerReply {
  std::string instance;
  bool whole = false;
  Summary summary;
  Roster vouched;       // See Testimony.
  int64_t time_ms = 0;  // So that an origin knows the others' clocks before its first commit.
};

struct RecordsRequest {
  std::string table;
  uint64_t first = 0;
  uint64_t count = 0;
  Tip through;  // It fails with kNotFound unless the ledger's history has this version.
};

struct RecordsReply {
  std::vector<Record> records;
};

// Changes that a ledger has or has not.
struct Mark {
  std::string table;
  uint64_t number = 0;
  Digest root;
  uint64_t retention_revision = 0;
  Roster roster;
  int64_t settled_ms = 0;
  std::string tag;
  uint64_t tag_revision = 0;
  int64_t accepted_ms = 0;

  static Mark Of(const std::string& table, const TableState& state) {
    return {table, state.head, state.root, state.retention.revision};
  }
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

// Ends a table's conflict.
struct Verdict {
  format::Token keep;  // Asked: one of the rivals. Answered: the head that follows from it.
};

NLOHMANN_JSON_SERIALIZE_ENUM(Standing, {{Standing::kActive, "active"},
                                        {Standing::kRetiring, "retiring"},
                                        {Standing::kForgotten, "forgotten"}})
LACUNA_GROWN_JSON(Record,
                  (number, root, parent, uuid, time_ms, operation, publisher, commit_id, stage),
                  overtaken_ms, request)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Tip, number, root)
LACUNA_GROWN_JSON(Drop, (through, ends_ms), freed_from)

// A compare-and-set compares text, so a state stored without the later fields must keep its own.
inline void to_json(nlohmann::json& out, const Retention& retention) {
  out = {{"revision", retention.revision},
         {"expired_below", retention.expired_below},
         {"spared", retention.spared},
         {"kept", retention.kept}};
  if (!retention.drops.empty()) out["drops"] = retention.drops;
  if (retention.freed_through > 0) out["freed_through"] = retention.freed_through;
  if (retention.undos > 0) out["undos"] = retention.undos;
  if (retention.seen_through == 0) return;
  out["seen_through"] = retention.seen_through;
  out["unseen"] = retention.unseen;
}

inline void from_json(const nlohmann::json& in, Retention& retention) {
  in.at("revision").get_to(retention.revision);
  in.at("expired_below").get_to(retention.expired_below);
  in.at("spared").get_to(retention.spared);
  in.at("kept").get_to(retention.kept);
  retention.drops = in.value("drops", std::vector<Drop>());
  retention.freed_through = in.value("freed_through", uint64_t{0});
  retention.undos = in.value("undos", uint64_t{0});
  retention.seen_through = in.value("seen_through", uint64_t{0});
  if (retention.seen_through > 0) in.at("unseen").get_to(retention.unseen);
}

LACUNA_GROWN_JSON(TableState, (head, root, retention, epoch), partners, rivals, verdicts)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Tag, versions, time_ms, publisher, id, revision, removed)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Seat, standing, revision)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Roster, seats)
LACUNA_GROWN_JSON(Summary, (roster, tables), tags, settled_ms, accepted_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LedgerRequest, fingerprint, restoring)
LACUNA_GROWN_JSON(LedgerReply, (instance, whole, summary, vouched), time_ms)
LACUNA_GROWN_JSON(RecordsRequest, (table, first, count), through)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RecordsReply, records)
LACUNA_GROWN_JSON(Mark, (table, number, root, retention_revision), roster, settled_ms, tag,
                  tag_revision, accepted_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Verdict, keep)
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
