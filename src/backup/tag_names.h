// A tag's name is never given to other versions. But a tier that was restored without a tag can
// give its name out anew.
#pragma once

#include <string>
#include <vector>

#include "net/moment_wire.h"

namespace lacuna::backup {

// Gives each of a backup's `tags` whose name the tier has used so another, which is the same each
// time and none of the backup's `removed` ones. Returns a note on each.
std::vector<std::string> RenameTakenTags(const net::TagList& theirs, std::vector<net::Tag>& tags,
                                         const std::vector<net::Tag>& removed);

}  // namespace lacuna::backup
