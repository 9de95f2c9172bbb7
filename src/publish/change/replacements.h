// Recording which files take the places of others under new names. Without that, a command on the
// old name would overlook them, and a copy by exports would take them beside the old rows.
#pragma once

#include <map>
#include <span>
#include <string>

#include "publish/change/positions.h"
#include "publish/change/removals.h"

namespace lacuna::publish {

// The files that go and come in one commit.
struct Exchange {
  const Removed& removed;
  const Arrivals& arrivals;
  std::span<const rules::Published> leaving;
  std::span<const format::FileEntry> entries;
  std::span<const Placed> places;  // as FindPositions gave them for those
};

// See rules::Replacement and StandIns.
Status NoteReplacements(Table& table, const format::Root& head, const Change& change,
                        const Exchange& exchange, const Workspace& workspace,
                        std::map<std::string, std::string>& notes);

}  // namespace lacuna::publish
