// Storing a sealed file in another form, once the engine has proved that its values are the same.
#pragma once

#include <cstddef>
#include <optional>

#include "base/result.h"
#include "format/rows/evaluator.h"
#include "format/seal.h"
#include "publish/head/table.h"
#include "publish/input/staged_file.h"
#include "publish/workspace.h"

namespace lacuna::publish {

// The property of a table whose files keep the encoding that their writer gave them.
inline constexpr const char* kKeepEncodingProperty = "keep_encoding";

// Gives nothing if no chunk shrinks. The result reads `input`'s bytes, and `facts`, which are the
// input's, hold for it too. Fails with kCorrupt (rewrite_mismatch) if the proof does.
Result<std::optional<format::SealedFile>> ReencodeAndProve(const format::SealedFile& input,
                                                           const format::FileFacts& facts,
                                                           size_t threads_max,
                                                           const Workspace& workspace);

// The re-encoding of this file that the tree already has under its name, if the origins hold it.
// Another release's rule may have made it. Its bytes can't be read, and need no upload.
std::optional<format::SealedFile> FindStoredReencoding(Table& table, const format::Tree& tree,
                                                       const StagedFile& file);

}  // namespace lacuna::publish
