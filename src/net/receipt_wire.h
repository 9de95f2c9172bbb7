// Receipts: what the tier records of a command, by which any machine knows its retry. They are
// JSON, as in wire.h.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "net/wire.h"

namespace lacuna::net {

// Each has ids of its own, so a job may give one id to its drop, its publish and its tag.
inline constexpr const char* kCommitVerb = "commit";  // Also `publish` and `rollback`.
inline constexpr const char* kDropVerb = "drop";
inline constexpr const char* kUndoVerb = "undo";
inline constexpr const char* kTagVerb = "tag";
// A table has one such receipt, with the lists of its commits that made no version.
inline constexpr const char* kListsVerb = "lists";
// Its `lists` are KEY=VALUE. New values replace old ones, and new keys join while there is room.
inline constexpr const char* kMapVerb = "map";

// A table that was restored from a backup without receipts has one, whose id is this verb too. Up
// to its number, an open commit may have been seen by its publisher all the same.
inline constexpr const char* kUnreceiptedVerb = "unreceipted";

inline constexpr size_t kReceiptListsMax = 2'000;

// The id of a run that the user has not named is series-COMMAND-RUN. Its receipt is *open* until
// the outcome has been printed. This gives "series-COMMAND", or nothing for any other id.
inline std::string_view SeriesOf(std::string_view id) {
  if (!id.starts_with(kSeriesIdPrefix)) return {};
  return id.substr(0, id.find('-', kSeriesIdPrefix.size()));
}

struct Receipt {
  std::string verb;
  std::string id;
  std::string request;  // A digest of what was asked. See format/request.h.
  uint64_t number = 0;  // Of the version that it made, found as wanted, dropped or brought back.
  bool made_version = false;
  int64_t time_ms = 0;
  uint64_t undos = 0;   // For a drop: as in HeadsReply.
  int64_t ends_ms = 0;  // For a drop: as in DropReply.
  // For kListsVerb: their ids, newest first. New ones join them, and the oldest then go.
  std::vector<std::string> lists;

  bool operator==(const Receipt&) const = default;
};

// For kMapVerb.
inline std::map<std::string, std::string> MapIn(const Receipt& receipt) {
  std::map<std::string, std::string> map;
  for (const std::string& entry : receipt.lists) {
    const size_t sign = entry.find('=');
    if (sign != std::string::npos) map[entry.substr(0, sign)] = entry.substr(sign + 1);
  }
  return map;
}

inline std::vector<std::string> ListsOf(const std::map<std::string, std::string>& map) {
  std::vector<std::string> lists;
  for (const auto& [key, value] : map) lists.emplace_back(key).append("=").append(value);
  return lists;
}

// The origin does what it is given, in this order.
struct ReceiptsRequest {
  std::string verb;
  // Stores the receipt of a commit that made no version. One that has its id already stays.
  std::optional<Receipt> store;
  std::vector<std::string> settle;  // The ids of runs whose outcome has been printed.
  std::string id;                   // Asks for the receipt with this id.
  std::string open_with;            // Asks for the open ones whose ids contain this.
  bool with_dropped = false;        // The open commits of dropped tables count too.
};

// All that it has is confirmed. Unless asked, it has no receipt of a commit to a table that is now
// dropped.
struct ReceiptsReply {
  std::optional<Receipt> receipt;
  std::vector<Receipt> open;  // Oldest first.
};

}  // namespace lacuna::net
