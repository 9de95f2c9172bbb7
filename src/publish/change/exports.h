// An export is plain files, which don't tell where their rows came from. So a table takes exported
// files only where it can't come to have their rows twice.
#pragma once

#include "publish/change/change.h"
#include "publish/change/sift.h"

namespace lacuna::publish {

// Adds a problem if two arriving files, of which one is exported, may have the same rows. Adds one
// too if --replace-all brings an export that may lack rows which the table has recorded.
void CheckExports(const format::Root& head, const Change& change, const Arrivals& arrivals,
                  Problems& problems);

// Keeps kFromExportProperty up to date. `draft` has the files that stay.
void NoteWhetherFromExport(const Change& change, const Arrivals& arrivals, format::Root& draft);

}  // namespace lacuna::publish
