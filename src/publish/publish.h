// `lacuna publish`: from paths and flags to one new version.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/file.h"
#include "base/result.h"
#include "publish/change/change.h"
#include "publish/head/commit.h"
#include "publish/head/table.h"
#include "publish/input/local_state.h"
#include "publish/input/schema_change.h"
#include "publish/retries.h"
#include "publish/workspace.h"

namespace lacuna::publish {

struct PublishRequest {
  std::vector<Path> paths;
  std::vector<InputFile> inputs;       // more files, which the caller has found
  std::string inputs_source;           // where, so that an interrupted command can resume
  std::optional<Snapshot> start;       // the head that the command began at, if it has been read
  Path base;                           // see FindInputFiles
  AfterPoint after_point = {};         // likewise
  std::vector<Path> staged_lists;      // written by Stage(), perhaps on other machines
  std::vector<GivenList> other_lists;  // of the other tables in the same commit
  std::vector<std::string> remove;     // a name that ends in '/' stands for every file below it
  std::vector<std::string> replace;    // likewise, and the files take the place of these
  std::vector<std::string> growing;    // Each is taken out, and its file goes last, unrecorded.
  bool keep_name = false;              // The files are named into the one scope of `replace`.
  bool append = false;                 // The files go last, and only new ones beside a removal.
  std::string before;                  // The same, but they go before the file of this name.
  TypedCommand typed;
  // More removals, each with the id of the file that a list's author saw under that name. See
  // Removal.
  std::map<std::string, std::optional<Digest>> resolved_removals;
  std::string delete_where;                   // see Change
  std::string replace_where;                  // likewise, and the files have only such rows
  std::vector<std::string> replaced_folders;  // see Change
  bool by_values = false;  // The table goes by values from now on: see change/scopes.h.
  bool reapply = false;    // An upsert applies even files whose bytes the table knows.
  Change::Keys keys;
  std::optional<bool>
      mark;  // Whether deleted rows are marked or erased, which the table then remembers.
  // In place of the table's order, which it then becomes. With no keys, the table has none.
  std::optional<std::string> sort_by;
  uint64_t row_group_rows = 0;  // likewise, unless it is 0
  // Whether files keep their writer's encoding, if not as the table says. It then says so.
  // Keeping it halves the publisher's processor time. It is off since ticks are then stored and
  // fetched at twice the size. Turn it on where a few cores feed a fast link. See
  // journal/re-encoding.md.
  std::optional<bool> keep_encoding;
  bool replace_all = false;
  bool allow_duplicates = false;  // add a file even if the table has its bytes under another name
  bool plain_files = false;       // take files even from a table format's folder
  Rulings rulings;
  ColumnEdits columns;
  std::map<std::string, std::string> partition_types;  // by folded name
  std::string commit_id;                               // the user's, or empty
  std::string based_on;                                // a version; see Change
  // Whether followers may fetch the files before the commit, which the table then remembers.
  // Stage() spreads only if this is true, and only for once.
  std::optional<bool> spread;
  // How long the commit waits for them to, so that their first queries find the bytes held. Off,
  // since it delays the version for everyone. Set it where a short publish is followed at once by
  // queries that must be quick. See journal/following.md.
  Duration hold{};
  std::string if_latest;                          // a version that must still be the head
  std::map<std::string, std::string> properties;  // see Change
  std::map<std::string, std::string> remarks;
  std::optional<std::vector<DeclaredColumn>> declared_columns;  // see Change
  bool if_absent = false;                                       // the table must still not exist
  // What a mend has taken out of the request or changed in it. An id stands for the request as it
  // was asked.
  struct Unmended {
    std::vector<std::string> removals;
    bool lacked_append = false;

  } unmended;
  // Completes or refuses the change once the files are staged. No file is judged before that.
  std::function<Status(Change&)> amend;
};

// Makes at most one version. Any error but outcome_unknown means that nothing was committed.
// Settle the outcome (retries.h) once it has been shown.
Result<Outcome> Publish(Table& table, const PublishRequest& request, const Workspace& workspace);

struct Rehearsal {
  uint64_t files_read = 0;  // sound ones
  uint64_t files_new = 0;   // that the table lacks; the next three count these
  uint64_t rows = 0;
  uint64_t bytes = 0;
  uint64_t bytes_with_copies = 0;
  Status verdict;  // lists every problem
};

// Does all that Publish does, except write to the origins.
Result<Rehearsal> Rehearse(Table& table, const PublishRequest& request, const Workspace& workspace);

// Makes way for Stage(), so that a failure leaves no earlier list to be taken for its own. Fails if
// the path has a file that is not a list.
Status DiscardStagedList(const Path& list);

// Uploads the files and writes their list, with the options, for a later commit. Returns their
// number.
Result<size_t> Stage(Table& table, const PublishRequest& request, const Path& list,
                     const Workspace& workspace);

// One table's part in a commit of staged lists, of which `others` are for other tables. `table`
// must outlive it.
struct StagedChange {
  Ask ask;
  Digest digest;  // equal for equal changes
};
Result<StagedChange> LoadStagedChange(Table& table, const std::vector<Path>& lists,
                                      std::vector<GivenList> others, const Workspace& workspace);

}  // namespace lacuna::publish
