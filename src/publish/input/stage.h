// Sealing the user's files and putting them on the origins, ahead of a commit.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/result.h"
#include "format/schema.h"
#include "publish/head/problems.h"
#include "publish/head/table.h"
#include "publish/input/input_files.h"
#include "publish/input/local_state.h"
#include "publish/input/schema_change.h"
#include "publish/input/spreader.h"
#include "publish/input/staged_file.h"
#include "publish/input/upload.h"
#include "publish/workspace.h"

namespace lacuna::publish {

using StagedByName = std::unordered_map<std::string, StagedFile>;

struct StageOptions {
  // The table, whose `column=value` folders count even above a file's name.
  const format::Root* root = nullptr;
  ColumnEdits column_edits;  // The command's own, which decide what columns count as dropped.
  // They make the table's columns, so the folders just above their names give it some, as do dates
  // further up.
  bool first_files = false;
  bool has_base = false;  // The user has said where the table's folders start.
  SortOrder order;        // for the files that are uploaded
  // If set, says whether to re-encode a file that is not sorted, and is uploaded or looked at
  // with `keep_going`. Called from several threads.
  std::function<Result<bool>(const StagedFile&)> should_reencode;
  // Says whether to upload a sealed file, or refuses it. Called from several threads.
  std::function<Result<bool>(const StagedFile&)> should_upload;
  // Says whether the table has a file's rows as they are, under any name. Unset if that does not
  // keep a file out. Called from several threads.
  std::function<Result<bool>(const StagedFile&)> has_unmended;
  // Whether the table may have files that an earlier release did not write again.
  bool predates_mending = false;
  bool are_new = false;  // No origin can have them yet, so none is asked.
  // Only the filters go to the origins, so that they can then be asked whether they have the files.
  bool holds_files_back = false;
  // Look at every file, rather than stop at the first bad one.
  bool keep_going = false;
  const StagedByName* held = nullptr;  // Files that need not be read, nor uploaded.
  ResumeLog* log = nullptr;
  Spreader* spreader = nullptr;  // Hears of each file that is on the origins.
};

// Returns the good files in order, and adds the bad ones to `problems`. Fails only if the origins
// do. Memory grows with the number of jobs and of files, and not with their size.
Result<std::vector<StagedFile>> StageFiles(Table& table, std::span<const InputFile> inputs,
                                           const StageOptions& options, const Workspace& workspace,
                                           Problems& problems);

}  // namespace lacuna::publish
