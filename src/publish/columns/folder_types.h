// Keeping the type of a column from `column=value` folders in step with its values. Files store
// such values as text, so the type can change with no file being written again.
#pragma once

#include <functional>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "format/root.h"

namespace lacuna::publish {

struct FolderValues {
  std::vector<std::string> texts;  // that the new files' folders give; a null is empty
  std::string chosen_type;         // by --partition-type, or empty
};

// Lists the entries of the files that stay in the table. They may be changed.
using StayingFiles = std::function<Result<std::span<format::FileEntry>>()>;

// Gives an existing column of `root` the chosen type, or else one that keeps the new values as well
// as the old. If the type changes, so do the column's id and the bounds of every staying file.
// Returns a note for the user, or nothing. Fails with kInvalid (bad_partition) rather than change
// a value, or turn numbers or dates into text that sorts in another order.
Result<std::string> FitFolderType(format::Root& root, format::Column& column,
                                  const FolderValues& values, const StayingFiles& staying);

// Gives a column that only folders supply the type of its present values and of `arriving`, unless
// its type was chosen. A change is made as above.
Status InferFolderType(format::Root& root, format::Column& column,
                       std::span<const std::string> arriving, std::span<format::FileEntry> staying);

}  // namespace lacuna::publish
