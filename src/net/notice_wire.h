// How hosts hear of the files that a publish is spreading before its commit, and of changes to the
// tier. New heads come on a stream (frames/message.h). The calls are JSON by POST, answered from an
// origin's memory. All of it is hints: a version is still confirmed by a head check, and bytes by
// their hashes.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/hash.h"
#include "format/token.h"
#include "net/wire_json.h"

namespace lacuna::net {

inline constexpr std::string_view kHeartbeatPath = "/v1/heartbeat";  // HeartbeatRequest, Reply
inline constexpr std::string_view kSpreadPath = "/v1/spread";        // SpreadRequest: SpreadReply

// An origin answers a host when it has news, or else after this long.
inline constexpr std::chrono::seconds kNoticeWait{20};
inline constexpr std::chrono::seconds kStandbyWait{600};  // See HeartbeatRequest::standby.
// Until then a HeartbeatReply gets a leading space this often, so silence means that it hangs.
inline constexpr std::chrono::seconds kHeartbeatPulse{1};
inline constexpr size_t kNoticeTablesMax = 256;
inline constexpr size_t kSpreadFilesMax = 8192;      // staged, and as many replaced
inline constexpr size_t kFollowedColumnsMax = 2048;  // in a request or a reply
inline constexpr size_t kFrontLeavesMax = 256;

// Stands for a column's name, which may be long.
uint32_t ColumnMark(std::string_view name);
using ColumnCounts = std::map<uint32_t, uint64_t>;  // hosts, by mark

struct SpreadFile {
  Digest id;
  uint64_t footer_size = 0;
  // If there are any, only the front with these leaves is on the origins so far (format/front.h).
  // The file is listed again when it is whole.
  std::vector<uint32_t> leaves;
  std::optional<Digest> outline;
};

// A publish that is under way, or the part of it that the other side lacks.
struct SpreadNews {
  std::string id;      // random
  uint64_t first = 0;  // the place of files[0] among all that it has staged
  std::vector<SpreadFile> files;
  // What its commit will remove. Sent only with the first files.
  std::vector<Digest> replaces;
  bool replaces_all = false;
  bool held = false;  // All is staged, and the commit waits for the hosts.
};

struct SpreadRequest {
  std::string table;
  SpreadNews news;
  uint64_t lasts_s = 0;    // unless it is renewed. Zero ends it.
  bool left_open = false;  // Its publisher has gone, so the table's next commit ends it.
  uint64_t committed = 0;  // With its end: the version that has its files, unless it was abandoned.
};

struct SpreadReply {
  uint64_t files = 0;  // that this origin knows of: send the rest
  uint64_t hosts_fetching = 0;
  ColumnCounts followed;  // Only in the first reply about a spread.
};

struct SpreadProgress {
  uint64_t known = 0;  // files
  uint64_t done = 0;   // those of which the host has what it wants
  bool held = false;
};

// What the host last heard.
struct TableCursor {
  std::optional<format::Token> head;
  bool follows = false;  // Otherwise it is told of no spread.
  std::map<std::string, SpreadProgress> spreads;
  std::vector<uint32_t> columns;  // The marks of those that it expects to read of the next publish.
};

struct NoticeRequest {
  std::string listener;  // random, for as long as the host runs
  std::map<std::string, TableCursor> tables;
  bool has_stream = false;  // Without one, a new head ends the wait at the next pulse.
};

struct TableNews {
  // It tells whether a spread that has ended was committed.
  std::optional<format::Token> head;
  std::vector<SpreadNews> spreads;  // One that is not listed has ended.
};

// Leaves out the tables that have no news, and those that the caller may not read.
struct NoticeReply {
  std::map<std::string, TableNews> tables;
};

// Each changes when there is something for a host to ask about.
struct TierMarks {
  std::string revocations;  // TlsContext::revocations_digest()
  uint64_t membership = 0;  // Membership::revision
  uint64_t drops = 0;       // A hash of the dropped tables whose grace has ended, or 0 for none

  bool operator==(const TierMarks&) const = default;
};

struct HeartbeatRequest {
  NoticeRequest notices;
  TierMarks marks;      // Any other marks are news.
  std::string summary;  // Now and then, the host's own state: net/summary_wire.h, in base64.
  // It only waits for the marks to change or the origin to be isolated, and for kStandbyWait.
  bool standby = false;
};

struct HeartbeatReply {
  NoticeReply notices;
  TierMarks marks;
  bool cut_off = false;   // From the catalog, so it would never have news of the tables.
  bool isolated = false;  // From most other origins or the catalog, so its marks may be old.
};

LACUNA_GROWN_JSON(SpreadFile, (id, footer_size), leaves, outline)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SpreadNews, id, first, files, replaces, replaces_all, held)
LACUNA_GROWN_JSON(SpreadRequest, (table, news, lasts_s, left_open), committed)
LACUNA_GROWN_JSON(SpreadReply, (files, hosts_fetching), followed)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SpreadProgress, known, done, held)
LACUNA_GROWN_JSON(TableCursor, (head, follows, spreads), columns)
LACUNA_GROWN_JSON(NoticeRequest, (listener, tables), has_stream)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TableNews, head, spreads)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NoticeReply, tables)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TierMarks, revocations, membership, drops)
LACUNA_GROWN_JSON(HeartbeatRequest, (notices, marks), summary, standby)
LACUNA_GROWN_JSON(HeartbeatReply, (notices, marks, cut_off), isolated)

// Leaves out those beyond kFollowedColumnsMax.
void LimitColumns(NoticeRequest& request);
// Adds to `whole` the files of `part` that it lacks, unless that would leave a gap.
void Extend(SpreadNews& whole, const SpreadNews& part);
// What a side that knows of `known` files lacks.
SpreadNews PartAfter(const SpreadNews& whole, uint64_t known);

}  // namespace lacuna::net
