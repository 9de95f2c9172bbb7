// The copies of a table's former files that an expiry does not free: those that publishes have
// staged, and objects in the bucket that this tier will not delete.
#pragma once

#include <set>
#include <span>
#include <string>

#include "base/result.h"
#include "publish/head/table.h"
#include "publish/head/used_lists.h"
#include "publish/input/staged_file.h"
#include "publish/workspace.h"

namespace lacuna::publish {

// The next four are for a command that has its outcome, which their failure must not change. A
// stage that they miss lapses after the staging grace, and until then TellOfStagedFiles() reports
// it.

// For lists whose files a commit has taken.
void EndStagesOf(Table& table, std::span<const GivenList> lists);
// For the stages of earlier runs whose files this run has taken over. See net/leftovers_wire.h.
void AbandonStages(Table& table, std::set<std::string> stages);
// Gives up what a command has uploaded or claimed and not committed. If it failed, its stages are
// only abandoned, so that it can resume.
void GiveUpOpenStages(net::Tier& tier, const Status& outcome);
// For a list whose file a new list has replaced. A copy of the old one may yet be committed, so its
// stage is ended only if the new one has all its files.
void EndReplacedList(Table& table, const StagedList& old, const StagedList& replacement);

// Staged lists and publishes in progress must then upload their files again.
Status EndAllStages(Table& table);

// For a command that removes rows. It notes the staged files that may outlast the removal.
void TellOfStagedFiles(Table& table, const Workspace& workspace);
Result<bool> HasStagedFiles(Table& table);

// Succeeds only if every origin has shown that there are no such copies. Otherwise it fails with
// could_not_tell, and says what they are and how to be rid of them.
Status CheckNoLeftovers(Table& table);

}  // namespace lacuna::publish
