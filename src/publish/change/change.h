// One publish, as a change that can be drafted on top of any head.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "format/tree/tree.h"
#include "publish/change/typed_command.h"
#include "publish/head/commit.h"
#include "publish/head/problems.h"
#include "publish/head/table.h"
#include "publish/head/used_lists.h"
#include "publish/input/filter_upload.h"
#include "publish/input/schema_change.h"
#include "publish/input/staged_file.h"
#include "publish/rows/parts.h"
#include "publish/workspace.h"
#include "rules/record/contents.h"

namespace lacuna::publish {

class RowChooser;
class RowRemover;

struct Removal {
  std::string name;
  // Of the file that the publisher saw under that name, if it saw one. No other is removed.
  std::optional<Digest> id;
  bool emptied = false;             // by --delete-where
  uint64_t seen_in = 0;             // the number of the version in which it saw that file, if known
  bool apart_from_rewrite = false;  // The commit has --based-on, but from another list.
  bool is_replaced = false;

  std::string AsTyped() const { return (is_replaced ? "--replace " : "--remove ") + name; }
};

// What a change that does more than append has read of its table: see basis.h.
struct Basis {
  struct Seen {
    uint64_t number = 0;
    std::optional<Digest> root;  // Lists of 0.4.0 and before have only the number.
  };
  uint64_t number = 0;     // of the oldest version that it goes by, or 0 if it found no table
  std::vector<Seen> seen;  // by the command and by each of its lists
  // Otherwise a condition or a key means the rows that the table has at the commit.
  bool is_staged = false;
};

// A copy of a merged file that lacks some of its parts.
struct Remnant {
  StoredFile file;  // with no footer if no row group would be left
  format::Marks marks;
};
using Splitter = std::function<Result<Remnant>(const format::FileEntry&, std::span<const Part>)>;

// How the user settles the files that a command may or may not mean: kTakeThem, kSkipThem, or
// empty.
struct Rulings {
  std::string rolled_back;  // those that a rollback took out
  std::string copies;       // those with the bytes of a replaced file, under a new name
};
inline constexpr const char* kTakeThem = "take";
inline constexpr const char* kSkipThem = "skip";

struct Change {
  // Another way than a condition to say which rows are deleted. Columns are given as "KEY,KEY".
  struct Keys {
    std::string upsert_by;  // The files have the keys, in these columns.
    std::string list;       // Or else these bytes of a user's file do: see deletion/key_list.h.
    std::string columns;    // of that file, unless all are keys
    std::string folders;    // that it lies in, as KeyFoldersOf gives them
  };
  struct NewMarks {
    Digest state;  // of the file, when they were made for it
    format::Marks marks;
  };

  std::vector<StagedFile> files;  // with distinct names
  std::vector<Removal> removals;  // likewise
  // What `removals` stand for, as it was typed, and whether --replace gave it. A folder ends in
  // '/'.
  std::map<std::string, bool> terms;
  Rulings rulings;
  bool leaves_moved_rows = false;  // --allow-duplicates: see moved_rows.h
  Splitter split;                  // if empty, a file that was merged can't be removed
  // Rows to delete before the files are added. It goes with no removal, and needs the next two.
  std::string delete_where;
  Keys keys;
  // Of an upsert, once its rows are found: for each of its files, those whose rows it replaces.
  std::vector<std::set<rules::Published>> corrected;
  RowChooser* chooser = nullptr;
  RowRemover* remover = nullptr;
  bool replace_all = false;
  ColumnEdits columns;
  std::map<std::string, std::string> partition_types;  // by folded name
  // The version whose column names those two and `delete_where` go by, if that is known.
  std::optional<uint64_t> options_seen_in;
  std::optional<Basis> basis;
  // The version from which the new files were made. What they replace must not have changed since.
  std::optional<format::Root> based_on;
  std::map<std::string, std::string> properties;  // to set in the root; an empty value unsets one
  std::map<std::string, std::string> remarks;
  std::vector<GivenList> lists;  // all that the commit is made of, for this table or others

  TypedCommand typed;  // for advice

  // For a sync.
  std::optional<std::vector<DeclaredColumn>> declared_columns;
  bool refit_columns = false;                      // not only those from folders: see refit.h
  std::map<std::string, std::string> index_notes;  // written only if a version is made
  bool ends_declared_types = false;  // A source's schema chose the folders' types, and has gone.
  // By the name of a new file: the leaving one that it is known to be another state of.
  std::map<std::string, std::string> predecessors;
  // By the name of a new file, where that is known: the only leaving ones whose rows it may have.
  std::map<std::string, std::shared_ptr<const std::set<std::string>>> forebears;
  std::map<std::string, NewMarks> marks;  // by name, in place of those that a file has
  std::string operation;                  // in place of the usual name

  // The files are a channel's, whose offset keeps rows from coming twice. So all are taken, and the
  // table keeps no notes on them.
  bool is_fed = false;
  bool is_of_one_file = false;  // It comes from Only().

  bool upserts() const { return !keys.upsert_by.empty(); }
  bool deletes() const { return !delete_where.empty() || !keys.list.empty() || upserts(); }
  // The entry in a root's remarks that says which rows it deletes.
  std::pair<std::string, std::string> RemarkOnDeletion() const;

  // The change with only this file, for asking SiftFiles about it. It removes nothing. Where the
  // other files would decide, this one is then taken.
  Change Only(StagedFile file) const {
    return {.files = {std::move(file)}, .terms = terms, .columns = columns, .is_of_one_file = true};
  }
};

// A Drafter for `change`. Whatever stands in its way is added to `problems`, which then make up
// the error. Files that the head already has are left out. The workspace gets the notes.
Result<std::optional<Draft>> DraftChange(Table& table, const std::optional<Snapshot>& head,
                                         const Change& change, const Workspace& workspace,
                                         Problems& problems);

inline constexpr const char* kSyncOperation = "sync";

// Whether `lacuna sync` has copied files into the tree.
Result<bool> IsSynced(Table& table, const format::Tree& tree);

}  // namespace lacuna::publish
