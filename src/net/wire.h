// What hosts and publishers say to origins. docs/origin-api.md describes the same calls.
//
// Control messages are JSON and bulk messages are binary. Every call is safe to repeat. Any
// status but 200 (206 for a range) carries an Error; 503 also carries Retry-After, in seconds.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/hash.h"
#include "base/result.h"
#include "format/token.h"
#include "net/runs.h"

namespace lacuna::net {

inline constexpr size_t kBatchItemsMax = 16'384;                  // Blobs or ranges in one request.
inline constexpr uint64_t kRequestBytesMax = uint64_t{64} << 20;  // Any body but a file's.
// A metadata reply takes no further item once it is this large, and says kAskAgain instead.
inline constexpr uint64_t kMetadataReplyBytesSoft = uint64_t{16} << 20;
inline constexpr uint64_t kMetadataItemBytesMax = uint64_t{256} << 20;  // Uncompressed.
inline constexpr size_t kHistoryPageMax = 1'000;
inline constexpr size_t kCommitIdBytesMax = 256;

// Sent with kPutFile, kPutMetadata, kClaim and kCommit: 1 to 64 of [0-9a-z], chosen at random.
// What a stage has uploaded or claimed is not freed until a commit names that stage, or it has
// been silent for the origin's staging grace. Take a new stage after each commit.
inline constexpr std::string_view kStageHeader = "Lacuna-Stage";

enum class Call : uint8_t {
  // Answered from the catalog, by any origin.
  kTables,         // GET: TableList, of the tables that the caller may read
  kHead,           // POST HeadRequest: HeadReply
  kHistory,        // POST HistoryRequest: HistoryReply
  kFindCommit,     // POST FindCommitRequest: FindCommitReply
  kCommit,         // POST CommitRequest: CommitReply
  kExpire,         // POST ExpireRequest: ExpireReply
  kKeep,           // POST KeepRequest: Version
  kReceipts,       // POST ReceiptsRequest: ReceiptsReply. See receipt_wire.h.
  kHeads,          // POST HeadsRequest: HeadsReply. This and the next four are in moment_wire.h.
  kJointCommit,    // POST JointCommitRequest: JointCommitReply
  kTag,            // POST TagRequest: Tag
  kTags,           // GET: TagList
  kDrop,           // POST DropRequest: DropReply
  kMembership,     // GET: Membership. Needs no catalog.
  kClusterStatus,  // GET: ClusterStatus. Needs no catalog.
  // Answered from this origin's disk alone.
  kGetMetadata,  // POST EncodeBlobs(): one AppendMetadataItem() for each, in order
  kReadRanges,   // POST EncodeRanges(): EncodePresence(), then the present ranges' bytes in order
  kGetFile,      // GET, with at most one Range: the sealed file
  kPutFile,      // PUT the sealed file, with Content-Length: empty, once checked and durable
  kPutMetadata,  // POST one AppendMetadataItem() for each root or page: empty, once durable
  kClaim,        // POST EncodeBlobs(): EncodePresence(). The stage now protects them all.
  kSuspect,      // POST EncodeBlobs(): empty. The caller got bad bytes, so check these soon.
  // Answered from this origin's memory.
  kRendezvous,  // POST EncodeAnnouncement(): EncodeIntroduction(). See rendezvous_wire.h.
};

std::string_view MethodOf(Call call);
// `table` is ignored by calls that are not about one table; `file` is for kGetFile and kPutFile.
std::string PathOf(Call call, std::string_view table = {}, const Digest& file = {});

struct Route {
  Call call = Call::kTables;
  std::string table;  // A valid name, or empty.
  Digest file;
};
Result<Route> ParseRoute(std::string_view method, std::string_view path);

int HttpStatusOf(const Error& error);
std::string EncodeError(const Error& error);
// A body that is not an Error, such as a proxy's page, becomes kUnavailable ("bad_reply").
Error DecodeError(int http_status, std::string_view body);

// Bulk messages.

enum class BlobKind : uint8_t {
  kPage = 1,  // A root or a page.
  kFile = 2,  // A sealed file. Its metadata is its footer, whose SHA-256 is the same digest.
};

struct BlobId {
  BlobKind kind = BlobKind::kPage;
  Digest digest;

  auto operator<=>(const BlobId&) const = default;
};

struct FileRange {
  Digest file;
  uint64_t offset = 0;
  uint64_t length = 0;
};

std::string EncodeBlobs(const std::vector<BlobId>& blobs);
Result<std::vector<BlobId>> DecodeBlobs(std::string_view bytes);

std::string EncodeRanges(const std::vector<FileRange>& ranges);
Result<std::vector<FileRange>> DecodeRanges(std::string_view bytes);

// Which of a request's items this origin has: PresenceBytes(items) bytes.
size_t PresenceBytes(size_t items);
std::string EncodePresence(const std::vector<bool>& present);
Result<std::vector<bool>> DecodePresence(std::string_view bytes, size_t items);

enum class ItemState : uint8_t { kHere = 1, kNotHere = 2, kAskAgain = 3 };

struct MetadataItem {
  ItemState state = ItemState::kNotHere;
  std::string_view compressed;  // From Compress(), if kHere.
};

void AppendMetadataItem(std::string& message, const MetadataItem& item);
// The items point into `message`.
Result<std::vector<MetadataItem>> DecodeMetadataItems(std::string_view message);

// One zstd frame that states its size.
std::string Compress(std::string_view bytes);
// Fails with kCorrupt. The caller still has to check the digest.
Result<std::string> Decompress(std::string_view compressed,
                               uint64_t bytes_max = kMetadataItemBytesMax);

// Control messages.

template <typename Message>
std::string Encode(const Message& message);
// Fails with kInvalid. Unknown fields are ignored.
template <typename Message>
Result<Message> Decode(std::string_view json);

struct Version {
  format::Token token;
  std::string uuid;       // The table's.
  int64_t time_ms = 0;    // Since 1970, by the origins' clocks. It rises with the number.
  std::string operation;  // As the root states it.
  std::string publisher;  // The name in the publisher's certificate.
  std::string commit_id;
  bool expired = false;
  bool kept = false;     // Marked to be kept for good.
  bool dropped = false;  // Its table was dropped. It then counts as expired too.
  std::vector<std::string> tags;
  std::string request;  // See format/request.h. Empty if the commit or its origin recorded none.
};

struct TableList {
  std::vector<Version> heads;  // By table name.
};

struct HeadRequest {
  std::optional<format::Token> floor;
};

// From a catalog read that began after the request arrived.
struct HeadReply {
  Version head;
  bool descends = false;    // The head is `floor` or descends from it, or there was no floor.
  uint64_t membership = 0;  // Membership::revision: ask again if it has changed.
};

// The versions numbered `newest` and below, newest first. To resolve table@N, ask for one.
struct HistoryRequest {
  std::optional<uint64_t> newest;  // Absent: the head. Past the head: kNoSuchVersion.
  uint64_t limit = kHistoryPageMax;
};

struct HistoryReply {
  std::vector<Version> versions;
};

struct FindCommitRequest {
  std::string commit_id;
};

// Ids are remembered for good. A version in this reply is confirmed, as by kCommit.
struct FindCommitReply {
  std::optional<Version> version;
};

// Upload the files, the pages and the root first. The origin compares the new tree with the
// parent's, makes sure of every copy of whatever is new (files that a rollback brings back
// included), moves the head from the parent that the root names, and stores commit records.
struct CommitRequest {
  format::Token token;
  std::string commit_id;  // Not empty.
};

struct CommitReply {
  Version version;
  bool repeated = false;  // The id was committed before, as `version`, and nothing was changed.
};

// Expires each version that is not among the last `keep_last` (at least 1), was replaced more
// than `older_than_s` ago, and is not marked as kept.
struct ExpireRequest {
  uint64_t keep_last = 1;
  uint64_t older_than_s = 0;
  bool dry_run = false;
  // Ascending, from a dry run. A request that is late then expires nothing that came after it.
  std::optional<std::vector<Run>> only;
};

struct ExpireReply {
  std::vector<uint64_t> expired;  // By this call, ascending.
  uint64_t remaining = 0;
};

// Fails with kStale if the version has expired.
struct KeepRequest {
  uint64_t number = 0;
  bool keep = true;
  // From HeadsReply. A request that is late then fails with kConflict, and reverses nothing.
  std::optional<uint64_t> revision;
};

// Starts the id of each commit whose publisher will say when its user has seen the token.
inline constexpr std::string_view kSeriesIdPrefix = "series-";

// Where an origin stands, and how much it can hold. Each may be unknown, and is then empty or 0.
struct Labels {
  std::string site;
  std::string rack;
  uint64_t capacity_bytes = 0;

  auto operator<=>(const Labels&) const = default;
};

struct Member {
  std::string address;    // "host:port". It is also the member's name for placement.
  bool retiring = false;  // Still read from, and given no new copies.
  Labels labels;

  bool operator==(const Member&) const = default;
};

struct Membership {
  std::vector<Member> members;  // By address.
  uint64_t revision = 0;        // A hash of `members`.
  // The origin that answered is the only one: keep the address that reached it, since it may not
  // know its own.
  bool lone = false;
  uint64_t rules = 0;  // That the tier follows. See rules.h.
};

// A member of etcd, as origins find it.
struct CatalogMemberStatus {
  std::string address;
  std::string state;    // "ok", "slow", "down", or "refused" for its version.
  std::string version;  // Empty until it has answered.
  bool leads = false;
  Labels labels;

  bool operator==(const CatalogMemberStatus&) const = default;
};

// Of the repair that an origin has under way. All are 0 while it has nothing to fetch.
struct RepairProgress {
  uint64_t done_bytes = 0;
  uint64_t left_bytes = 0;   // Files whose sizes it has yet to learn count as the others' mean.
  uint64_t bytes_per_s = 0;  // Lately. 0 if nothing has come.

  bool operator==(const RepairProgress&) const = default;
};

struct OriginStatus {
  std::string address;
  bool retiring = false;
  bool reachable = false;
  std::string problem;  // Empty if healthy. The fields below need `reachable`.
  bool catalog_ok = false;
  uint64_t blobs = 0;
  uint64_t bytes = 0;
  uint64_t disk_free_bytes = 0;
  // From the last survey. Missing: this origin should hold them. Surplus: others should.
  uint64_t missing_copies = 0;
  uint64_t surplus_copies = 0;
  uint64_t unreadable_blobs = 0;  // Missing, and no origin that answered has them.
  uint64_t membership = 0;        // The Membership::revision that it surveyed for.
  bool surveyed = false;          // The last survey was whole, and saw today's members and heads.
  int64_t time_ms = 0;            // Its wall clock.
  bool catalog_full = false;
  std::vector<std::string> awaited;    // The origins without which it can't vouch for the catalog.
  std::vector<std::string> conflicts;  // The tables that are stopped, having two histories.
  std::string slow;                    // Why it counts as slow, if it does.
  std::vector<std::string> late;       // The other origins that keep answering its pings late.
  uint64_t scrub_late_s = 0;           // By how much its scrub will miss its interval.
  std::vector<CatalogMemberStatus> catalog;
  uint64_t rules = 0;  // That its release can follow. See rules.h.
  Labels labels;       // From its settings. In a ClusterStatus, as the tier has recorded them.
  // From the last survey, counting the copies on origins that answer. The first is absent while
  // there are no blobs. The second counts those whose copies are all in one failure domain.
  std::optional<uint64_t> fewest_copies;
  uint64_t exposed_blobs = 0;
  // 0 if `surveyed`. If only tables have changed since the last survey, as live ones always have,
  // the time since that began. Otherwise -1.
  int64_t survey_age_ms = -1;
  RepairProgress repair;

  // A retiring origin takes no new copies, so later commits give it nothing more to hand over.
  bool retired() const {
    return retiring && (surveyed || survey_age_ms >= 0) && surplus_copies == 0;
  }
};

struct ClusterStatus {
  uint64_t copies = 0;  // Wanted of each blob.
  std::vector<OriginStatus> origins;
  std::vector<CatalogMemberStatus> catalog;  // As most origins find each.
  uint64_t rules = 0;                        // As in Membership.
  std::string survives;                      // A line on which loss the tier would survive now.
};

}  // namespace lacuna::net
