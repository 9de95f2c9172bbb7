// `lacuna backup` and `lacuna restore`. Both can be interrupted and run again, and then copy only
// what is left. Damage to one table or version stops neither from doing the others.
#pragma once

#include <string>
#include <vector>

#include "backup/folder.h"
#include "base/result.h"
#include "net/tier.h"
#include "publish/workspace.h"

namespace lacuna::backup {

struct BackupRequest {
  std::vector<std::string> tables;  // Empty: all.
  bool prune = false;               // Let go of the versions that have expired on the tier.
  // Let go of all that the folder has of dropped tables with these names. `prune` never does, so
  // that a nightly job can't destroy the only copy of a table that was dropped by mistake.
  std::vector<std::string> prune_dropped;
  // Reread the files that the folder has, and replace bad ones. Off, since it reads the whole
  // backup. Turn it on now and then, to find rot. See journal/backup-in-a-bucket.md.
  bool verify = false;
};

struct BackupOutcome {
  std::vector<BackupTally> tallies;
  Status verdict;  // A failure that says what was left out, if anything was.
};

// Adds the tables as they are at one moment, with their histories and tags. Without a prune, the
// folder loses nothing that it has. Fails with kConflict if it has another history of a table.
Result<BackupOutcome> Backup(net::Tier& tier, BackupPlace& place, const BackupRequest& request,
                             const publish::Workspace& workspace);

// Puts the tables, or with none named all, onto a tier that lacks them, under the same tokens. A
// table of which the tier has only the earlier versions is brought up to date.
Result<BackupOutcome> Restore(net::Tier& tier, BackupPlace& place,
                              const std::vector<std::string>& tables,
                              const publish::Workspace& workspace);

}  // namespace lacuna::backup
