// The origin's side of net/restore_wire.h. Calls block, and are safe to repeat.
#pragma once

#include "net/restore_wire.h"
#include "net/wire.h"
#include "origin/core.h"

namespace lacuna::origin {

Status StageHistory(Core& core, const net::HistoryReply& history);
// Fails with kConflict, having changed nothing, if a table or a tag exists with other versions.
Status Restore(Core& core, const net::RestoreRequest& request);

}  // namespace lacuna::origin
