// Rows that a source has deleted beside its files, by deletion vectors or position deletes. The
// table marks them where it can, and otherwise gets a copy of the file without them.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "format/marks.h"
#include "publish/change/change.h"
#include "sync/difference.h"
#include "sync/snapshot.h"
#include "sync/store/store.h"

namespace lacuna::sync {

// The calls come in this order. `store` must outlive it.
class LostRows {
 public:
  explicit LostRows(Store& store) : store_(store) {}

  // Takes note of a snapshot's deletions. A file that the table has under its FormerName gets that.
  void Adopt(std::vector<SourceFile>& files, const Difference& difference);
  bool empty() const { return files_.empty(); }
  // For a table that takes marks, and stores new files' rows in their order.
  void AllowMarks() { may_mark_ = true; }

  // For Difference::Compare. It finds the table's files that need only other marks.
  Result<Difference::Losses> Survey(publish::Table& table, const format::Tree& tree,
                                    const Difference& difference,
                                    std::span<const publish::InputFile> wanted);
  // Has those that can't be marked fetched without their lost rows.
  Status Prepare(std::vector<publish::InputFile>& inputs);
  // After Difference::Complete.
  void AddMarks(publish::Change& change) const;
  // Of the files that stay, the rows that get marks and those that lose theirs.
  uint64_t rows_marked() const { return rows_marked_; }
  uint64_t rows_restored() const { return rows_restored_; }

 private:
  struct File {
    Object object;
    std::string loss;  // see Difference::Losses
    std::function<Result<std::vector<uint64_t>>()> read;
    format::Marks marks;  // of a new copy
  };
  struct Marking {
    uint64_t source_rows = 0;
    std::optional<format::Marks> marks;  // absent if the rows are better left out
  };

  Result<std::vector<Marking>> ReadMarkings(std::span<const std::string> names) const;

  Store& store_;
  bool may_mark_ = false;
  std::map<std::string, File> files_;  // that have lost rows
  decltype(publish::Change::marks) new_marks_;
  uint64_t rows_marked_ = 0;
  uint64_t rows_restored_ = 0;
};

}  // namespace lacuna::sync
