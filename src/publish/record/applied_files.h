// What a table has recorded of a file that an upsert is given.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"
#include "publish/record/left_out.h"

namespace lacuna::publish {

// For a file whose own name stays in use.
std::string SecondName(const StagedFile& file, std::string_view more = {});

// See rules::UpsertedFile.
struct Applied {
  rules::Published file;
  bool other_path = false;
  bool was_undone = false;
  bool has_moved = false;  // It is that very file, and no other with its bytes.
};

// Empty for a new correction. Without `left_out`, `other_path` may be set needlessly.
Result<std::optional<Applied>> FindApplied(const format::Root& root, rules::Contents& contents,
                                           const StagedFile& file, LeftOut* left_out = nullptr);

// For bytes that a rollback took out: whether the user allows equal files, and this is none that is
// known to have been undone. It may still be one, which was copied or whose path was used again.
Result<bool> MayBeNewThoughUndone(rules::Contents& contents, const StagedFile& file,
                                  LeftOut& left_out);

// A folder's file with the bytes that last came from its path, though it is not the file that did.
// It may be a new correction. Null unless there is just one, since several show a copied folder.
Result<const StagedFile*> FindWrittenAgain(rules::Contents& contents,
                                           std::span<const StagedFile> files, LeftOut& left_out);

// After an upsert that left `root`: tells `left_out` the unrecorded files that it passed over.
Status NotePassedOver(Table& table, const format::Root& root, std::span<const StagedFile> files,
                      LeftOut& left_out);

}  // namespace lacuna::publish
