#include "host/freshness/verdicts.h"

#include "base/text.h"
#include "host/freshness/brief_asks.h"

namespace lacuna::host {
namespace {

Error OffTheFloor(Reason::Known reason, const format::Token& floor, std::string_view finding) {
  return Fail(
      Code::kStale, reason,
      "this host has seen {} as the latest, but {}; if the origins were meant to go back, run "
      "`lacuna accept-history {}`",
      floor.ToString(), finding, floor.table);
}

}  // namespace

bool IsAnswer(const Error& error) {
  // A server that can't prove that it is an origin has said nothing.
  if (error.reason == Reason::kWrongRole || error.reason == Reason::kBadCertificate) return false;
  return error.code == Code::kNotFound || error.code == Code::kDenied ||
         error.code == Code::kStale || error.code == Code::kCancelled;
}

Error Unconfirmed(std::string_view what, const Error& cause) {
  return Fail(Code::kStale, Reason::kLatestUnconfirmed,
              "no origin confirmed {} within {} ({}); try again, or name a version", what,
              FormatDuration(kConfirmTimeout), cause.message);
}

Error Dropped(std::string_view table) {
  return Fail(Code::kNotFound, Reason::kTableDropped,
              "the table '{}' has been dropped; ask its publisher", table);
}

Error Expired(const net::Version& version) {
  const format::Token& token = version.token;
  if (version.dropped) {
    return Fail(Code::kStale, Reason::kVersionExpired,
                "{} is of a table that was dropped, and this host does not hold all that the query "
                "needs",
                token.ToString());
  }
  return Fail(Code::kStale, Reason::kVersionExpired,
              "{} has expired, and this host does not hold all that the query needs; choose a "
              "version from `lacuna log {}`",
              token.ToString(), token.table);
}

Status CheckAgainstFloor(const net::HeadsReply::Found& found, const format::Token& floor,
                         const std::string& uuid) {
  if (!found.version) {
    return OffTheFloor(Reason::kHeadBehind, floor, "the origins no longer have that table");
  }
  if (!uuid.empty() && found.version->uuid != uuid) {
    return OffTheFloor(Reason::kTableReplaced, floor,
                       "the origins now have another table of that name");
  }
  const format::Token& head = found.version->token;
  if (head == floor) return {};
  if (head.number < floor.number) {
    return OffTheFloor(Reason::kHeadBehind, floor,
                       std::format("the origins' latest is only version {}", head.number));
  }
  if (head.number == floor.number || !found.descends) {
    return OffTheFloor(Reason::kHistoryDiverged, floor,
                       std::format("the origins' version {} does not come from it", head.number));
  }
  return {};
}

Status CheckServed(const format::Token& token, const net::Version& version) {
  if (version.token != token) {
    return Fail(Code::kNotFound, Reason::kNoSuchVersion,
                "the origins have no {}; their version {} is {}", token.ToString(), token.number,
                version.token.ToString());
  }
  if (version.expired) return Expired(version);
  return {};
}

Status CheckServedIfKnown(const format::Token& token, const Result<net::Version>& version) {
  if (version.ok()) return CheckServed(token, *version);
  // An operator has to read a stopped table's histories in order to choose one.
  if (version.error().reason == Reason::kTableConflict) return {};
  return IsAnswer(version.error()) ? version.status() : Status();
}

}  // namespace lacuna::host
