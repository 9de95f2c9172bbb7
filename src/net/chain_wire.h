// How a publisher has origins pass a file on, and how publishers queue for a table's head. All of
// it is JSON, by POST. Origins of c472ea5 answer each call with "no_such_call".
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/hash.h"
#include "net/wire.h"
#include "net/wire_json.h"

namespace lacuna::net {

// A *link* brings one file to one origin: by kPutFile, or by a copy from another origin. The
// publisher names each at random, as it does a stage.
inline constexpr std::string_view kLinkHeader = "Lacuna-Link";
// After the path of kGetFile, between origins: send the file while that link still brings it.
inline constexpr std::string_view kLinkQuery = "?link=";

inline constexpr std::string_view kCopyPath = "/v1/chain/copy";          // CopyRequest: empty
inline constexpr std::string_view kProgressPath = "/v1/chain/progress";  // ProgressRequest, Reply
inline constexpr std::string_view kCommitTurnPath = "/v1/commit-turn";   // CommitTurnRequest: empty

// With kPutFile: the body is only a file's front (format/front.h), or the rest after that. An
// origin that lacks the front refuses the rest as "not_here".
inline constexpr std::string_view kPartHeader = "Lacuna-Part";
struct FilePart {
  bool rest = false;
  std::vector<uint32_t> leaves;  // of the front
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FilePart, rest, leaves)

// As kPutFile, with its stage, but the bytes come from another member of the tier. A failure that
// is not the fault of the origin that was asked has the reason "source_failed".
struct CopyRequest {
  std::string table;
  Digest file;
  uint64_t size = 0;
  std::string link;
  std::string source;       // A member's address.
  std::string source_link;  // Empty if the source has the file already.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CopyRequest, table, file, size, link, source, source_link)

// With a commit: a PublishReport, which is only for operators to see.
inline constexpr std::string_view kReportHeader = "Lacuna-Report";
struct PublishReport {
  uint64_t took_ms = 0;           // From the command's start until it sent the commit.
  std::vector<std::string> slow;  // The origins that a stand-in overtook.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PublishReport, took_ms, slow)

// Beside the fields of a Membership. An origin of c472ea5 does not say.
struct Silence {
  std::set<std::string> silent;  // The members that have not answered this origin for a while.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Silence, silent)

inline std::string Encode(const Membership& membership, const Silence& silence) {
  nlohmann::json reply = nlohmann::json::parse(Encode(membership));
  reply.update(silence);
  return ToJson(reply);
}

struct ProgressRequest {
  std::string table;
  std::string link;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProgressRequest, table, link)

struct ProgressReply {
  uint64_t received_bytes = 0;  // Zero before the link has begun, and after it has ended.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProgressReply, received_bytes)

// Answered when those who asked before have had their turn, during which the origin holds back the
// table's appends. A turn is only advice, and no change needs one. It ends when its holder says so,
// or after a few seconds.
struct CommitTurnRequest {
  std::string table;
  std::string ticket;
  bool end = false;
  uint64_t needs_ms = 0;  // For a holder that knows that it takes longer.
};
LACUNA_GROWN_JSON(CommitTurnRequest, (table, ticket, end), needs_ms)

}  // namespace lacuna::net
