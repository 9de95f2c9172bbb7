// Making a sealed file of another's rows, sorted or with some left out. The engine then reads the
// result, which other code wrote, and it must have just the rows that it should.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "base/mutex.h"
#include "base/result.h"
#include "format/rows/evaluator.h"
#include "format/seal.h"
#include "publish/rows/move_rows.h"
#include "publish/rows/sort_order.h"
#include "publish/workspace.h"

namespace lacuna::publish {

struct EditedFile {
  std::unique_ptr<File> file;  // temporary
  format::SealedFile sealed;   // reads `file`
  format::FileFacts facts;
};

// Thread-safe. Calls wait their turn for the workspace's `sort_memory`, so large files go one at a
// time with every thread, and small ones side by side. They fail with kCorrupt (rewrite_mismatch)
// if the check does.
class RowEditor {
 public:
  explicit RowEditor(const Workspace& workspace) : workspace_(workspace) {}

  using KeyValues = std::map<std::string, std::string>;  // see FileBuilder::Finish
  // The input has at least one row. `columns` are those that the keys may name. The engine finds
  // the order, unless it is `known`.
  Result<EditedFile> Sort(const format::SealedFile& input, const SortOrder& order,
                          std::vector<format::ExportColumn> columns, KeyValues key_values,
                          const AddedColumn& added = {}, const RowOrder& known = {});
  Result<EditedFile> LeaveOut(const format::SealedFile& input, const format::RowMarks& marks,
                              KeyValues key_values);

 private:
  using Writer = std::function<Status(const MoveOptions& options, File& out)>;
  // Notes that, and returns the entries that no longer claim it.
  KeyValues GiveUpOrderOfCategories(const format::Footer& input);
  Result<EditedFile> InTurn(const format::SealedFile& input, const format::RowMarks& left_out,
                            KeyValues key_values, const Writer& write);
  Result<EditedFile> WriteAndCheck(const format::SealedFile& input,
                                   const format::RowMarks& left_out, const MoveOptions& options,
                                   const Writer& write) const;

  const Workspace& workspace_;
  Mutex mutex_;
  std::condition_variable turn_ended_;
  uint64_t memory_in_use_ LACUNA_GUARDED_BY(mutex_) = 0;
  std::set<std::string> unordered_ LACUNA_GUARDED_BY(mutex_);  // columns that have had their note
};

}  // namespace lacuna::publish
