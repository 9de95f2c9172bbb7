// What a sealed file's footer tells of it, as a staged file records that.
#pragma once

#include "base/result.h"
#include "format/rows/evaluator.h"
#include "format/seal.h"
#include "mend/mend.h"
#include "publish/input/staged_file.h"

namespace lacuna::publish {

// Its bounds go by the columns' places in the file, and it has no name yet.
format::FileEntry DescribeByPlace(const format::Footer& footer, const format::FileFacts& facts);

// For a file that is stored in place of the one that `staged` describes.
void DescribeInstead(const format::Footer& footer, const format::FileFacts& facts,
                     StagedFile& staged);

// Puts key-value entries into the footer of `sealed`, and describes the result instead.
Status AddEntries(const mend::Entries& entries, const format::FileFacts& facts,
                  format::SealedFile& sealed, StagedFile& staged);

// `footer` is that of `original`, or of its mended copy, which has lost the writer's name.
Status NoteIfExported(const format::ByteSource& original, bool is_mended,
                      const format::Footer& footer, StagedFile& staged);

}  // namespace lacuna::publish
