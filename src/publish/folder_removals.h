// What `--remove NAME/` stands for. A `column=value` folder is known by its meaning.
#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "format/tree/tree.h"
#include "publish/places.h"

namespace lacuna::publish {

// The names that `asked` removes. One that matches nothing stands for itself. Fails with kConflict
// if a file that would stay has a removed folder's values, though its name has no such folders.
Result<std::set<std::string>> ExpandRemovals(const format::Tree& tree, format::PageSource& pages,
                                             PlaceComparer& places,
                                             std::span<const std::string> asked);

// The folders among `asked`, and their other spellings among `removed`.
std::vector<std::string> RemovedFolders(PlaceComparer& places, std::span<const std::string> asked,
                                        const std::set<std::string>& removed);

}  // namespace lacuna::publish
