// How a file's columns differ from those of the files before it. One that goes before or while a
// new one comes may have been renamed, and every query on either name would then see only some of
// its values.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "format/file_entry.h"
#include "format/root.h"
#include "format/seal.h"

namespace lacuna::publish {

// The columns and struct fields that a file gives values to, under the table's names. The keys are
// those in lower case.
using Supply = std::map<std::string, std::string>;

// `own` are the file's columns.
Supply SupplyOf(std::span<const format::Column> columns, const format::FileEntry& file,
                std::span<const format::FileFacts::Column> own);
Supply SupplyOf(std::span<const format::Column> columns, const format::FileEntry& file,
                const format::Footer& footer);

struct Drift {
  std::vector<std::string> absent;  // that the files before it have
  std::vector<std::string> added;   // that are not known

  bool ambiguous() const { return !absent.empty() && !added.empty(); }
  // Such as "it lacks 'price', which an earlier file has, and brings the new 'px'".
  std::string Text() const;
  // The flag that would make them one column.
  std::string RenameFlag() const;
};

// `before` is what the last file with rows has, and `recent` what any has had since a new column
// last came. Adds the file's columns to `known` and `recent`.
Drift FindDrift(const Supply& before, const Supply& file, Supply& known, Supply& recent);

// Whether the user has said that the columns which that version added are no renames.
bool WasAccepted(const format::Root& root, uint64_t written_at);

// The last such version that is no later than `up_to`, or 0.
uint64_t LastAccepted(const format::Root& root, uint64_t up_to);
enum class Accepted : uint8_t { kThisVersion, kAllSoFar };
void Accept(format::Root& draft, Accepted what);

}  // namespace lacuna::publish
