// Recording which files take the places of others under new names. Without that, a command on the
// old name would overlook them, and a copy by exports would take them beside the old rows.
#pragma once

#include <map>
#include <span>
#include <string>

#include "publish/change/positions.h"

namespace lacuna::publish {

// `places` is what FindPositions gave for the others. See rules::Replacement.
Status NoteReplacements(Table& table, const format::Root& head, const Change& change,
                        const Arrivals& arrivals, std::span<const rules::Published> leaving,
                        std::span<const format::FileEntry> entries, std::span<const Placed> places,
                        std::map<std::string, std::string>& notes);

}  // namespace lacuna::publish
