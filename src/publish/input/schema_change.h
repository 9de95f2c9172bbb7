// How a table's columns change as files are added.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <unordered_map>
#include <unordered_set>
#include <utility>
#include <vector>

#include "base/result.h"
#include "format/columns/widening.h"
#include "format/root.h"
#include "publish/columns/bounds_index.h"
#include "publish/columns/folder_types.h"
#include "publish/head/problems.h"
#include "publish/input/staged_file.h"

namespace lacuna::publish {

// What the user asks for by name, in the order in which it is applied.
struct ColumnEdits {
  std::vector<std::string> drop;                            // for good, even if later files have it
  std::vector<std::pair<std::string, std::string>> rename;  // old files and new may use either name
  std::vector<std::string> add;  // a name that was dropped or renamed away starts a new column
  bool allow_changes =
      false;  // a column that goes and one that comes are not one: see columns/drift.h

  bool empty() const { return drop.empty() && rename.empty() && add.empty() && !allow_changes; }
};

// A column as the schema of a table format has it.
struct DeclaredColumn {
  std::string name;
  std::string type;
  bool partition = false;
  std::optional<std::string> was;  // its name in the table, unless it is new
  bool dropped = false;            // by the user, so it stays out under this name too
};

// Changes the columns of a draft. Call the methods in the order in which they are declared, each
// for all files before the next.
class SchemaChange {
 public:
  // Whether the files that stay store a column as INT96: see columns/second_reading.h.
  using Int96Test = std::function<Result<bool>(const format::Column&)>;

  // `root` has the new version's number, and its parent's tree and columns.
  SchemaChange(format::Root& root, Int96Test is_all_int96);

  // Applies all three kinds. Each edit does nothing if it has been applied before. `incoming` are
  // the command's files, whose columns may be named too.
  void Edit(const ColumnEdits& edits, std::span<const StagedFile> incoming, Problems& problems);
  // Starts afresh, for a version that keeps none of the old files. What was dropped stays so,
  // and a column that comes back, now or later, has the names and the type that were chosen for it.
  void Clear(const ColumnEdits& edits);
  // Lets `refit` change the root's columns, and keeps its notes: see refit.h.
  Status Refit(const std::function<Result<std::vector<std::string>>()>& refit);
  // Gives the table just these columns, in this order. One keeps its type unless the declared one
  // holds its values. Files can then change no type.
  void Declare(std::span<const DeclaredColumn> columns);
  // Adds and widens columns to suit the file's own. Fails with kInvalid (type_mismatch).
  Status Admit(const StagedFile& file);
  // Gives the files that stay their bounds in the types that were widened, if those need new ones.
  Status CarryBounds(const StayingFiles& staying) const;
  // Adds the columns that only folders give, and fits the types of those that there are. `types`
  // overrides inference, by folded name.
  void FitPartitionColumns(std::span<const StagedFile* const> files,
                           const std::map<std::string, std::string>& types,
                           const StayingFiles& staying, Problems& problems);
  // The file's entry in the new version. Fails if a folder's value does not suit its column.
  Result<format::FileEntry> Describe(const StagedFile& file) const;

  // What the user should know of all that.
  std::vector<std::string> Notes() const;

 private:
  // What a column has, as files are admitted.
  struct Tally {
    format::Column before;
    bool had_values = false;
    format::ColumnValues values;  // whose second reading is that of the admitted files alone
  };

  Status Drop(const std::string& name, std::span<const StagedFile> incoming);
  Status Rename(const std::string& from, const std::string& to,
                std::span<const StagedFile> incoming);
  Status Revive(const std::string& name, std::span<const StagedFile> incoming);
  bool Release(const std::string& name);
  void Vacate(const std::string& name);
  Status CheckNames(const StagedFile& file);
  bool IsLeftOut(const std::string& name);
  void Index();
  const format::Column* Find(const std::string& name) const;
  // The column that the file gives under that name.
  const format::Column* FindFor(const StagedFile& file, const std::string& name) const;
  void Add(std::string name, std::string type, bool partition);
  Tally& TallyOf(size_t place);
  void Retype(size_t place, const std::string& type);
  Status AdmitColumn(const std::string& name, const format::ColumnValues& given);
  Result<std::optional<std::string>> TypeFor(const Tally& tally,
                                             const format::ColumnValues& given) const;

  format::Root& root_;
  const Int96Test is_all_int96_;
  std::unordered_map<std::string, size_t> places_;  // by each folded name that new files may use
  std::unordered_set<std::string> dropped_;         // folded
  std::set<std::string> row_numbers_;
  std::unordered_set<std::string> asked_to_drop_;  // folded
  bool declared_ = false;
  std::set<std::string> notes_;
  std::unordered_map<size_t, Tally> tallies_;  // by place
  std::optional<BoundsIndex> published_;       // the tree's, as the first tally found it
};

// A column that the user has asked for and no file has brought yet. Any folder above a file may.
void AwaitColumn(format::Root& root, const std::string& name);
bool AwaitsColumn(const format::Root& root, const std::string& name);

// Fails with kNotFound (no_such_column), suggesting a near name.
Result<format::Column> RequireColumn(std::span<const format::Column> columns,
                                     const std::string& name);

}  // namespace lacuna::publish
