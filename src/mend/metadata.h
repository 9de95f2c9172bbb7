// What writers record in a footer beside the rows, and how a file that is made of others keeps it.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/file.h"
#include "base/result.h"
#include "format/footer.h"

namespace lacuna::mend {

using Entries = std::map<std::string, std::string>;

// The writer's entries, in a form that is equal in files which record the same. Those that Arrow
// keeps inside its own count as the others do. Lacuna's are left out, and so is what differs
// without meaning anything: the versions in pandas' entry, an unnamed index of row numbers, and
// Arrow's layouts of one type.
Entries RecordedIn(const format::Footer& footer);

// The keys whose values differ between the two, or that only one has.
std::set<std::string> KeysThatDiffer(const Entries& a, const Entries& b);

// What a merge of these files must add to the entries that they share byte for byte, so that it
// records all that they agree on.
Entries MergedEntries(std::span<const format::FooterPtr> inputs);

// The order of a column's categories is that of its dictionary pages, so it is lost if those are
// encoded again.
struct OrderedCategories {
  std::vector<std::string> columns;
  Entries without_order;  // to set in a file that has lost it
};
OrderedCategories FindOrderedCategories(const format::Footer& footer);

// Time zones, by the folded name of a column and the steps to a value within it.
using Zones = std::map<std::vector<std::string>, std::string>;

// A column of a file that is written again.
struct ColumnOrigin {
  std::string name;
  std::string name_in_input;
  bool is_copied = false;  // with its chunks as they were
};

// Those that the writer recorded for these columns, under their new names. `tail` is a footer.
Result<Zones> ZonesIn(std::string_view tail, std::span<const ColumnOrigin> columns);

struct Carried {
  Entries entries;                    // to set in the new file
  std::vector<std::string> left_out;  // phrases for what would not be true of it
};

// From the footer `input` to the footer `output` of a file with the same rows. `columns` are those
// that came from the input, and the output's times get `zones`. With no input, it gets only those.
Result<Carried> CarryMetadata(std::string_view input, std::string_view output,
                              std::span<const ColumnOrigin> columns, const Zones& zones);

// Whether the entry describes its file's columns or calendar in a way that only its writer can
// bring up to date.
bool DescribesOwnFile(std::string_view key);

// Sets them in a finished file that is not sealed.
Status SetEntries(File& file, const Entries& entries);

}  // namespace lacuna::mend
