// What a publish says, and what the table has recorded of each file that it is given. Neither has a
// time, a bound or the text of a name, so no rule can depend on one.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

namespace lacuna::rules {

// What became of the rows that some bytes brought. Of several records, the first here counts.
enum class Fate : uint8_t {
  kStays,      // The table keeps them, even if merged, sorted or cut by a deletion.
  kRewritten,  // --based-on or an export put them into other files, which all stay.
  kScattered,  // Likewise, but only some of those stay.
  kUnsure,     // An export tells of them, but the table may have only some, or another state.
  kLeaves,     // This command takes them out.
  kDeleted,    // --delete-where took the last of them.
  kRemoved,    // They were taken out with their file, or leave with what they were rewritten into.
  kUndone,     // A rollback took them out, and left no other record.
  kNew,        // There is no record.
};

// What the table has under a file's name.
enum class Name : uint8_t {
  kFree,
  kSame,      // this very file, which stays
  kOther,     // another file, which stays
  kLeaving,   // a file that this command takes out
  kReserved,  // nothing, but a file of that name was rewritten into others that stay
};

// One name or folder that --remove or --replace was given.
struct Term {
  bool replaces = false;
  bool is_folder = false;
};

// The flags that a file was given with. Staged lists bring their own into one commit.
struct Intent {
  bool appends = false;   // --append or --before
  bool replaces = false;  // --replace
  bool rewrites = false;  // --based-on
  bool doubles = false;   // --allow-duplicates
  bool upserts = false;   // --upsert-by

  bool is_stated() const { return appends || replaces; }
  Intent operator|(const Intent& other) const {
    return {appends || other.appends, replaces || other.replaces, rewrites || other.rewrites,
            doubles || other.doubles, upserts || other.upserts};
  }
  bool operator==(const Intent&) const = default;
};

// An earlier file of the command with the same bytes and folder values.
struct Equal {
  size_t file = 0;
  bool is_link = false;    // The two are one file on disk.
  bool is_beside = false;  // They lie in one folder.
};

struct File {
  Intent intent;
  bool named = false;  // and not just found in a folder
  bool exported = false;
  bool empty = false;  // Such files all have the same bytes, so only `own` is recorded as `fate`.
  Name name = Name::kFree;
  Fate fate = Fate::kNew;      // of its bytes, with its folder values, under any name
  Fate own = Fate::kNew;       // likewise, of this very file, even if it has moved
  std::optional<size_t> term;  // that its name lies in
  // If its bytes leave: the term that takes them out, unless that is a deletion. If they were
  // removed before: the term that has the name which they had.
  std::optional<size_t> leaves_by;
  std::optional<Equal> equal;
};

struct Command {
  std::vector<Term> terms;
  bool deletes = false;       // --delete-where, --delete-keys or --upsert-by
  bool replaces_all = false;  // --replace-all
  std::vector<File> files;
};

}  // namespace lacuna::rules
