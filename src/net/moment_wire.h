// The calls that take several tables at one moment of the catalog, and those that end a table.
// They are JSON, as in wire.h.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "format/token.h"
#include "net/receipt_wire.h"
#include "net/wire.h"

namespace lacuna::net {

// In one commit or one tag. etcd takes 128 operations in a transaction, and a table needs three.
inline constexpr size_t kTablesTogetherMax = 40;

// With neither a time nor a tag, it asks for the latest versions.
struct HeadsRequest {
  struct Wanted {
    std::string table;
    std::optional<format::Token> floor;
    // Asks for a preview (net/preview.h) of what is newer than this version, which may be 0.
    std::optional<uint64_t> preview_since;
    // The preview may then have proofs of these columns (format/outline.h) in place of footers.
    std::optional<std::vector<std::string>> preview_columns;
  };

  std::vector<Wanted> tables;      // A table may repeat.
  bool all = false;                // Also every other table that the caller may read.
  std::optional<int64_t> time_ms;  // Since 1970. The answer for a time never changes.
  std::optional<std::string> tag;
  // The origin answers at once with what it has heard, which may be out of date.
  bool unvouched = false;
  bool with_state = false;  // For a backup.
};

// From one catalog read that began after the request arrived, unless that was `unvouched`.
struct HeadsReply {
  struct Found {
    std::string table;
    // Absent: there is no such table, it is dropped, or the tag does not name it. A version found
    // by time may have expired.
    std::optional<Version> version;
    bool descends = false;  // As in HeadReply.
    bool dropped = false;
    // Versions up to this one belonged to a dropped table whose grace is over.
    uint64_t freed_through = 0;
    uint64_t undos = 0;     // How many drops under this name were taken back.
    uint64_t revision = 0;  // Rises with every change to what is kept, dropped or expired.
    // Only for the latest: of each other table that the caller may read, the newest version that
    // was committed together with one of this table's.
    std::vector<Version> partners;
    // Later tables of the name whose grace is over too: their first and last versions.
    std::map<uint64_t, uint64_t> freed;
    uint64_t undoable = 0;   // The last version of the latest table that can be brought back.
    std::string state;       // If asked for: the table's entry in the catalog, which is JSON.
    int64_t dropped_ms = 0;  // If `dropped`: when, or 0 if that was not recorded.
  };

  std::vector<Found> tables;  // In the order asked. Then, for `all`, the rest that have a version.
  uint64_t membership = 0;    // As in HeadReply.
  // When an operator last had hosts accept the origins' history, or 0. It only rises.
  int64_t accepted_ms = 0;
};

// A CommitRequest for each of several tables, of which all take effect or none.
struct JointCommitRequest {
  struct Part {
    format::Token token;
    std::string stage;  // As in kStageHeader. Tier fills it in.
  };

  std::vector<Part> parts;  // Of distinct tables.
  std::string commit_id;
};

struct JointCommitReply {
  std::vector<Version> versions;  // In the order of the parts.
  bool repeated = false;
};

// A name for versions of several tables, which keeps them from expiry.
struct Tag {
  std::string name;
  std::vector<format::Token> versions;  // By table. Only those that the caller may read.
  int64_t time_ms = 0;
  std::string publisher;
  uint64_t revision = 0;  // Rises when it is removed or put back.

  bool operator==(const Tag&) const = default;
};

// Fails with kConflict if the name is, or ever was, that of other versions.
struct TagRequest {
  struct Wanted {
    std::string table;
    std::optional<uint64_t> number;  // Absent: the head.
  };

  std::string name;
  std::vector<Wanted> tables;  // Empty: remove the tag.
  std::string id;              // Random. A repeat with this id succeeds though heads have moved.
  // Of the Tag as the command saw it, or 0, so that a late request reverses nothing.
  std::optional<uint64_t> revision;
  std::optional<Receipt> receipt;  // As in DropRequest. It goes to the table whose name is first.
};

struct TagList {
  std::vector<Tag> tags;  // By name.
  std::vector<Tag> removed;
};

// Hides the table now, and expires all its versions after the grace. A later commit to the name
// goes on from the last version's number and root, so that no number names two versions.
struct DropRequest {
  uint64_t number = 0;  // Any version of the table that is meant, so that a repeat drops no other.
  uint64_t grace_s = 0;
  bool force = false;  // Even if it has versions that are tagged or kept.
  bool undo = false;   // Take back the last drop, if its grace has not ended.
  uint64_t undos = 0;  // From HeadsReply, so that a late request reverses nothing that followed it.
  bool exact = false;  // Fail with kConflict if the table has a later version than `number`.
  // The user gave the grace. If the table is dropped already, it shortens a longer one, and fails
  // with kConflict beside a shorter one. Otherwise the first drop's grace stands.
  bool insists_on_grace = false;
  // The origin completes it, and stores it with the change. If there is none to make, it stores
  // only a receipt whose id the user gave. A request whose id has one changes nothing.
  std::optional<Receipt> receipt;
};

struct DropReply {
  Version last;           // The dropped table's last version.
  int64_t ends_ms = 0;    // When its grace ends.
  bool followed = false;  // The name has had commits since the drop.
};

}  // namespace lacuna::net
