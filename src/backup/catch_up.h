// Bringing tables that a tier has up to a backup's later versions. Each is committed as any version
// is, so it keeps its token, and a table to which anything else has committed takes none.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "backup/folder.h"
#include "base/result.h"
#include "net/tier.h"
#include "publish/workspace.h"

namespace lacuna::backup {

// By table, the number of the tier's latest version, or 0 if it lacks the table.
using Heads = std::map<std::string, uint64_t>;

// Fails with kConflict unless the tier can be given each of the table's versions after its head.
// The reason is kOtherHistory if some are shared with other tables, which would have halves of
// those commits if this one alone stayed behind.
Status CheckCanCatchUp(const BackupIndex& index, const Heads& heads, const std::string& table);

// The stage for the uploads of such a table. A commit ends the stage that it names, so only that
// of the last version names this one.
inline std::string CatchUpStage(const format::Token& last) { return last.root.Hex(); }

// Commits the later versions of the tables that the tier has, whose blobs must be on it. Those that
// were made together are committed together. A failure leaves the tables at some of them.
Status CatchUp(net::Tier& tier, const BackupIndex& index, Heads& heads,
               const publish::Workspace& workspace);

}  // namespace lacuna::backup
