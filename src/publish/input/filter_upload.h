// Giving a file that goes to the origins its filter file (format/filter_file.h).
#pragma once

#include <cstddef>
#include <optional>
#include <string>

#include "base/result.h"
#include "format/filter_file.h"
#include "publish/head/table.h"
#include "publish/workspace.h"

namespace lacuna::publish {

// Makes and uploads it, and returns what belongs in the file's entry. That is nothing if no column
// is worth it, or while the tier has an origin that would not keep such a file.
Result<std::optional<format::FilterFile>> UploadFilters(Table& table,
                                                        const format::SealedFile& file,
                                                        size_t threads_max,
                                                        const Workspace& workspace);

// Its two steps, of which only the first decodes.
struct MadeFilters {
  format::SealedFile file;  // Its bytes end where its footer starts.
  format::FilterFile described;
};
std::optional<MadeFilters> MakeFilters(const format::SealedFile& file, size_t threads_max,
                                       const Workspace& workspace);
Result<std::optional<format::FilterFile>> UploadFilters(Table& table,
                                                        const std::optional<MadeFilters>& filters);

struct StoredFile {
  format::FooterPtr footer;
  std::optional<format::FilterFile> filters;
};

// For a file that a command has made: uploads both.
Result<StoredFile> UploadWithFilters(Table& table, const format::SealedFile& file,
                                     size_t threads_max, const Workspace& workspace);

// The bytes of the filter file `filters`, from the sealed file `id` that it was made of. Fails with
// kCorrupt if they come out otherwise.
Result<std::string> RemakeFilterFile(const Digest& filters, const File& file, const Digest& id,
                                     const Workspace& workspace);

}  // namespace lacuna::publish
