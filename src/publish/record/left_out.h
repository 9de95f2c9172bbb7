// The files that publishes have left out because the table knew their bytes under other names or
// from other paths. Such a run often makes no version, so this part of the record is in receipts.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "publish/head/receipt_map.h"
#include "publish/head/table.h"
#include "publish/input/staged_file.h"
#include "rules/record/contents.h"

namespace lacuna::publish {

// It asks the origins only when it is asked itself, and nothing twice. Not thread-safe.
class LeftOut {
 public:
  explicit LeftOut(Table& table) : table_(table), map_(table, "left-out") {}

  Result<bool> Has(const rules::Published& file);
  // The table's files for whose sake one of this name was left out.
  Result<std::vector<rules::Published>> TwinsOf(const std::string& name, rules::Contents& contents);
  struct Passed {
    uint64_t applied_in = 0;
    bool is_untouched = false;  // One that was written again may be a new correction.
  };
  // Empty, unless these bytes are the last that an upsert passed over at the file's path.
  Result<Passed> PassedOverFor(const StagedFile& file);
  // Whether this very file was Remember()ed, at any path.
  Result<bool> Remembers(const StagedFile& file);

  // For the next Record().
  void PassOver(const StagedFile& file, uint64_t applied_in);
  void Remember(const StagedFile& file);
  // After a command that was given `files`, and left `root`.
  Status Record(const format::Root& root, std::span<const StagedFile> files);

 private:
  Table& table_;
  ReceiptMap map_;
  ReceiptMap::Entries unrecorded_;
};

}  // namespace lacuna::publish
