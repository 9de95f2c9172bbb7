// What `--remove NAME/` stands for. A `column=value` folder is known by its meaning.
#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "format/root.h"
#include "format/tree/tree.h"
#include "rules/record/places.h"

namespace lacuna::publish {

// Whether a file may have rows with these values, from its folders or in columns of its own.
bool MayHaveValues(const format::Root& draft, rules::PlaceComparer& places,
                   const format::FileEntry& file, std::span<const format::PartitionValue> values);

// The names that `asked` removes. A folder stands for the files that spell it so, or if there are
// none, for those that spell it otherwise. One that matches nothing stands for itself. Fails with
// kConflict if a file that would stay may be meant too. `draft` is that of the next version.
// `replaced` are those of `asked` that may match nothing.
Result<std::set<std::string>> ExpandRemovals(const format::Tree& tree, format::PageSource& pages,
                                             const format::Root& draft,
                                             rules::PlaceComparer& places,
                                             std::span<const std::string> asked,
                                             std::span<const std::string> replaced);

}  // namespace lacuna::publish
