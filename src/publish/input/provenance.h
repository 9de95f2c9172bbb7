// Which published files' rows an exported file has. A table that takes an export must know them, or
// a later export, or the job that publishes their folder, would add them a second time.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/hash.h"
#include "base/result.h"
#include "format/byte_source.h"
#include "format/footer.h"
#include "format/rows/file_columns.h"
#include "rules/record/places.h"

namespace lacuna::publish {

// An exported file's place among all those of its table that have rows of one family.
struct Share {
  uint64_t set = 0;  // a hash of them all
  uint32_t place = 0;
  uint32_t count = 0;      // 0 if that table had only some of them itself
  bool lists_all = false;  // Each input that the file may have rows of is among its ancestors.

  bool operator==(const Share&) const = default;
};

// A file of some table, whose rows have passed into the exported one.
struct Ancestor {
  enum class Role : uint8_t {
    kWhole = 0,    // It has every row of the exported file.
    kPart = 1,     // Those with this role together have.
    kEarlier = 2,  // Its rows went into one of the others, and may have been changed on the way.
  };

  std::string name;
  Digest id;
  Role role = Role::kWhole;
  rules::Place place;  // only the folders that gave it values
  // Empty unless its rows went into other files too, which then all give the same text.
  std::string family;
  Share share;          // if it has one
  bool is_cut = false;  // A deletion or a rewrite may have changed its rows on the way.
  // Only in the first: the names whose corrected rows exports have put into the exported file.
  std::set<std::string> lenders;
};
using Provenance = std::vector<Ancestor>;

// As base64.
std::string EncodeProvenance(const Provenance& files);
// Empty if the text is malformed.
Provenance DecodeProvenance(std::string_view text);

// Whether an export has listed the file's ancestors in it. Other writers may copy the list into
// files of their own, where it does not count.
bool ListsItsProvenance(const format::Footer& footer);
// That list, or else the files that were merged into this one.
Provenance ProvenanceOf(const format::Footer& footer);
// The list in a file that an export wrote again, which need not be sealed. Empty for any other.
Result<Provenance> ProvenanceOfRewritten(const format::ByteSource& file);
Provenance MergedInto(const format::Footer& footer);

// The folders in `name` that lie above the export which the file of that name came from.
std::string FoldersAboveExport(const std::string& name, const Provenance& ancestors);

// The family of an ancestor that gave an exported file no rows, but had some corrected by it.
std::string FamilyOfCorrected(const Digest& id);

}  // namespace lacuna::publish
