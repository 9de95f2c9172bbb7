// What the catalog holds. Each origin's ledger holds the same, and every older record too.
#pragma once

#include <algorithm>
#include <boost/container/flat_set.hpp>
#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/hash.h"
#include "net/wire.h"

namespace lacuna::origin {

// What says whether a tier has come to promise more of a version's copies than it once did.
struct TierShape {
  uint64_t copies = 0;  // That it can make of each blob.
  // The sum of Seat::arrivals(). It also tells of a tier that has shrunk and grown back since.
  uint64_t arrivals = 0;
  uint64_t domains = 0;  // A net::Domains::Level.

  // Losing origins does not count, and nor does replacing them. Repair makes up for a loss, and no
  // commit waits for it.
  bool Outgrows(const TierShape& earlier) const {
    return copies > earlier.copies || arrivals != earlier.arrivals || domains > earlier.domains;
  }
  bool operator==(const TierShape&) const = default;
};

// One commit to one table. Ledgers keep it for good, in the end in a pack (packs.h), to vouch for
// descent and recognise a retry.
struct Record {
  uint64_t number = 0;
  Digest root;
  Digest parent;  // All zeros for version 1.
  std::string uuid;
  int64_t time_ms = 0;
  std::string operation;
  std::string publisher;
  std::string commit_id;
  std::string stage;  // Whose leases this commit ends. Spaces part those of several writers.
  // Earlier releases let times go back. Where one did, this is the latest time before it.
  int64_t overtaken_ms = 0;
  std::string request;  // The root's format::kRequestRemark, which so outlasts the version.
  // How far ahead of the present it was dated, to get past readers who were settling that.
  int64_t lead_ms = 0;
  // How many versions in a row, up to this one, took no row out. Earlier releases did not count.
  uint64_t gains = 0;
  TierShape tier;  // When its copies were made sure of. Earlier releases did not say.

  std::vector<std::string> stages() const;
  // Whether the table has only gained rows from that version to this one.
  bool OnlyGainsSince(uint64_t earlier) const {
    return earlier <= number && number - earlier <= gains;
  }
  // From when it counts as the latest. It never falls as the number rises.
  int64_t since_ms() const { return std::max(time_ms, overtaken_ms); }
  void ComesAfter(int64_t since_ms) { overtaken_ms = since_ms > time_ms ? since_ms : 0; }
  bool operator==(const Record&) const = default;
};

// The end of a history.
struct Tip {
  uint64_t number = 0;
  Digest root;

  auto operator<=>(const Tip&) const = default;
};

// A dropped table above Retention::freed_through.
struct Drop {
  static constexpr std::chrono::milliseconds kNever = std::chrono::years(100);

  uint64_t through = 0;  // Its last version.
  int64_t ends_ms = 0;
  // 0 while it can be taken back. Its first version, if its grace ended before that of an earlier
  // table of the name.
  uint64_t freed_from = 0;
  int64_t grace_ms = 0;  // How long before `ends_ms` the grace began. 0 if that was not recorded.

  bool in_grace() const { return freed_from == 0; }
  bool Hides(uint64_t number) const { return number >= freed_from && number <= through; }
  bool operator==(const Drop&) const = default;
};

struct Retention {
  uint64_t revision = 0;  // See NextRevision().
  uint64_t expired_below = 0;
  std::set<uint64_t> spared;  // Below `expired_below`, yet not expired.
  // Marked to be kept for good. Flat, since a recovery copies and compares every state many times.
  boost::container::flat_set<uint64_t> kept;
  // Whose publishers have shown their tokens: all up to this, except those in `unseen`.
  uint64_t seen_through = 0;
  std::set<uint64_t> unseen;
  std::vector<Drop> drops;     // Oldest first.
  uint64_t freed_through = 0;  // All versions up to this are of dropped tables past their grace.
  uint64_t undos = 0;          // Drops that were taken back.
  // The last version of the table that was dropped last, and when. They outlast its grace.
  uint64_t dropped_through = 0;
  int64_t dropped_ms = 0;
  // Whether `spared` is written as runs, which 0.2.0 can't read.
  bool in_runs = false;

  // Whether its blobs may be freed.
  bool Expired(uint64_t number) const;
  // Whether it is of a dropped table, and so hidden whether or not it has expired.
  bool Dropped(uint64_t number) const;
  // Whether it is of a dropped table whose grace has ended.
  bool Freed(uint64_t number) const;
  // The drop that would be taken back first, or null.
  const Drop* LastInGrace() const;
  // Expires these, and no others.
  void Expire(const std::set<uint64_t>& numbers);
  // Sets `in_runs` if `spared` is long.
  void Shorten();
  // Frees each dropped table whose grace `has_ended`, and no other.
  void EndGraces(int64_t now_ms, const std::function<bool(const Drop&)>& has_ended);
  bool operator==(const Retention&) const = default;
};

// Versions that an operator has decided against.
struct Branch {
  Tip first;
  Tip last;

  auto operator<=>(const Branch&) const = default;
};

// From each start to its end, in ms, and without either.
using TimeSpans = std::map<int64_t, int64_t>;
// It joins the first two if there are many.
void AddSpan(int64_t from_ms, int64_t to_ms, TimeSpans& spans);
// One that has the time, or null.
const TimeSpans::value_type* SpanWith(const TimeSpans& spans, int64_t time_ms);

// All that changes about a table. Every change is a compare-and-set of the whole of it.
struct TableState {
  uint64_t head = 0;  // 0 before the first commit.
  Digest root;
  Retention retention;
  uint64_t epoch = 0;  // Raised before anything is freed, to fail the commits in progress.
  // Of each table that it has shared a commit with, the version that the last such commit made.
  std::map<std::string, uint64_t> partners;
  // Histories that conflict, by who has them. The table is stopped while there are any.
  std::map<std::string, Tip> rivals;
  uint64_t verdicts = 0;  // How often an operator has chosen between histories.
  // By those verdicts. Earlier releases did not record them, and so rejected all other histories.
  std::optional<std::set<Branch>> rejected;
  // Rises when it is restored from a backup. A catalog with less is from the tier that was lost,
  // and may name versions that were lost with it.
  uint64_t restored = 0;
  // From each restored backup's moment to its restore, in ms. Commits of such a span may be lost,
  // so a time in it names no version.
  TimeSpans lost_times;
  // Commits of these spans bear later dates, since clocks were ahead. So these name none either.
  TimeSpans misdated_times;

  Tip tip() const { return {head, root}; }
  // Whether that version ends one of the histories that conflict.
  bool HasRival(const Tip& end) const;
  bool dropped() const { return head > 0 && retention.Dropped(head); }
  bool operator==(const TableState&) const = default;
};

// A name for versions. It is never given to others, so one that is removed stays on record.
struct Tag {
  std::map<std::string, Tip> versions;  // By table. Empty if there is no such tag.
  int64_t time_ms = 0;
  std::string publisher;
  std::string id;         // Of the request that made it.
  uint64_t revision = 0;  // See NextRevision().
  bool removed = false;

  bool operator==(const Tag&) const = default;
};

enum class Standing : uint8_t { kActive, kRetiring, kForgotten };

struct Seat {
  Standing standing = Standing::kActive;
  uint64_t revision = 0;  // Rises with every change.
  net::Labels labels;
  bool votes = true;  // Whether it counts towards a majority, while it is active.
  // How often it has gone back to an earlier standing or moved to another domain, or its leaving
  // has given the tier better domains.
  uint64_t returns = 0;
  // Its join gave the tier no more copies and no better domains. Joins under 0.5.0 did not say.
  bool mere_join = false;

  // How many of its changes may have left older files short of what the tier then promised.
  uint64_t arrivals() const { return returns + (mere_join ? 0 : 1); }
  bool operator==(const Seat&) const = default;
};

// Every origin that was ever a member, by address.
struct Roster {
  std::map<std::string, Seat> seats;
  uint64_t rules = 0;  // That the tier follows. See net/rules.h. It never falls.
  // By which clients know the tier (net::TierName). It gets one with its first table, and keeps
  // those of each tier that it has replaced or taken in. A lone origin's roster has only these.
  std::set<std::string> ids;

  // Takes the later seat of each address, the later rules, and all ids.
  void Merge(const Roster& other);
  // Whether a Merge() would change nothing.
  bool Covers(const Roster& other) const;
  std::set<std::string> With(Standing standing) const;
  bool operator==(const Roster&) const = default;
};

// Of two retentions or two tags, ledgers take the one with the higher revision. An origin can bring
// back lost changes only if it was forgotten meanwhile, so revisions rise with the roster's, and
// whatever the tier has done since outranks those. Clocks order only what that leaves open.
uint64_t NextRevision(uint64_t revision, const Roster& roster, int64_t now_ms);

// All but the records, or some of it.
struct Summary {
  Roster roster;
  std::map<std::string, TableState> tables;
  std::map<std::string, Tag> tags;
  int64_t settled_ms = 0;   // No later commit is given this time or an earlier one.
  int64_t accepted_ms = 0;  // See net::HeadsReply.

  const TableState& StateOf(const std::string& table) const;
  const Tag& TagOf(const std::string& name) const;
  // Whether it has all that `other` has, as far as can be told without the records.
  bool Covers(const Summary& other) const;
  bool operator==(const Summary&) const = default;
};

// As Summary::Covers().
bool Covers(const TableState& state, const TableState& other);

}  // namespace lacuna::origin
