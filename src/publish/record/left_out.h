// The files that publishes have left out because the table knew their bytes under other names. Such
// a run often makes no version, so this part of the record is a receipt, which has the latest
// net::kReceiptListsMax of them.
#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "publish/head/table.h"
#include "publish/input/staged_file.h"
#include "rules/record/contents.h"

namespace lacuna::publish {

// It asks the origins once, and only when it is asked itself. Not thread-safe.
class LeftOut {
 public:
  explicit LeftOut(Table& table) : table_(table) {}

  Result<bool> Has(const rules::Published& file);
  // The table's files for whose sake one of this name was left out.
  Result<std::vector<rules::Published>> TwinsOf(const std::string& name, rules::Contents& contents);
  // After a command that was given `files`, and left `root`.
  Status Record(const format::Root& root, std::span<const StagedFile> files);

 private:
  Result<const std::set<std::string>*> Entries();

  Table& table_;
  std::optional<std::set<std::string>> entries_;
};

}  // namespace lacuna::publish
