// Mending: writing a Parquet file again, in a plain form, where the SQL engine would misread it or
// could not read it. Hosts and exports then need to know nothing of the writer's ways.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/result.h"
#include "format/byte_source.h"
#include "format/footer.h"
#include "mend/edits.h"
#include "mend/metadata.h"
#include "mend/reading.h"

namespace lacuna::mend {

struct Mended {
  std::unique_ptr<File> file;      // null if the input is right as it is
  std::vector<std::string> notes;  // what was done, each to follow the file's name
  // The writer's metadata, to be added to the file's footer once it is sealed. The file's id is
  // what a table knows its input by, so it must not depend on them.
  Entries entries;
  bool is_blank = false;             // it has neither columns nor rows
  std::set<Reading> other_readings;  // those that lack a rule which applies to the file
};

// The same input always gives the same bytes. Chunks that need no change are copied. `input` must
// have passed format::CheckSealable. Fails with kInvalid: bad_checksum, bad_footer,
// unsupported_value, timestamp_out_of_range or unreadable; or as `create` and its file do.
Result<Mended> Mend(const format::ByteSource& input, size_t threads_max,
                    const std::function<Result<std::unique_ptr<File>>()>& create,
                    const Edits& edits = {}, Reading reading = Reading::kToday);

// A sentence for each way in which a file that was sealed without mending is misread. It believes
// the writer's statistics, and reads the footer, and only such chunks as have checksums or decide
// the matter. Fails only if `sealed` does.
Result<std::vector<std::string>> FindMisreadings(const format::ByteSource& sealed,
                                                 const format::Footer& footer);

}  // namespace lacuna::mend
