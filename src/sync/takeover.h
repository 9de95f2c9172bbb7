// Whether a sync may replace a table's rows with those of a source, without being told to.
#pragma once

#include <cstddef>
#include <optional>
#include <string>

#include "base/result.h"
#include "sync/difference.h"
#include "sync/record.h"

namespace lacuna::sync {

// A source without an id is known by its place, or else by its files.
struct Takeover {
  size_t equal_files_min = 0;  // of the table's files, that the source must have as they are
  Error refusal;

  Status Check(size_t equal_files) const {
    return equal_files >= equal_files_min ? Status() : refusal;
  }
};

// `before` is the table's record, and `now` has the source's identity and places. `files` have been
// compared with the source's.
Takeover JudgeTakeover(const format::Root& head, const Difference& files,
                       const std::optional<Record>& before, const Record& now);

// Fails with kInvalid unless `leaving`, which are files that no sync has copied, is empty.
Status RefuseForeign(const format::Root& head, const std::map<std::string, Digest>& leaving);

// `copy` has the bytes of the table's file `held`, and is to replace it. Fails with kInvalid if one
// of its names has come to mean another column since, which would take that name's values.
Status CheckValuesStay(const format::Root& head, const format::FileEntry& held,
                       const publish::StagedFile& copy);

// Likewise for a copy under another name, which is made to give its values to the columns that
// `held` gave them to. It fails only if its folders need today's columns.
Status KeepColumnsOfMoved(const format::Root& head, const format::FileEntry& held,
                          publish::StagedFile& copy);

}  // namespace lacuna::sync
