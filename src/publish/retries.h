// Commits that users ask for, which are made once however often the command is run. head/run.h
// finds the earlier run, and this decides what follows from it.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/hash.h"
#include "base/result.h"
#include "publish/head/commit.h"
#include "publish/head/run.h"
#include "publish/head/used_lists.h"
#include "publish/workspace.h"

namespace lacuna::publish {

// What a command asks of one table.
struct Ask {
  JointPart part;
  // What its id stands for: see format/request.h. For a rollback, the operation.
  std::string request;
  // Whether the same command, on other columns, may have recorded that instead. Optional.
  std::function<bool(const std::string& request)> is_other_reading;
  // The properties that the command sets and `request` leaves out, since a retry need not say them
  // again. An empty value unsets one.
  std::map<std::string, std::string> settings;
  std::map<std::string, Digest> files;  // that it gives the table, by name
  std::vector<GivenList> lists;         // of the whole commit
  // Whether it would also take out rows that were appended after it, if it were made again,
  // other than by the names below.
  bool reaches_later_rows = false;
  bool may_read_the_clock = false;  // So it may take other rows of the very same table.
  bool replaces_all = false;
  // The names that its removals stand for in that version. Optional.
  std::function<Result<std::set<std::string>>(const format::Root&)> removed_names;
  // Whether a head still has what an earlier run did, where the drafter can't tell. Optional.
  std::function<Result<bool>(const Snapshot&)> still_stands;
  // Records what the command knows and its version does not. Optional.
  std::function<Status(const Outcome&)> record;
  // Whether its run may have been in an earlier table of this name, whose drop was undone.
  bool crosses_drops = false;
};

// As CommitJointly, under the id of `run`, whose verb is net::kCommitVerb. A retry commits nothing,
// and gives the first run's outcomes. Fails with kConflict as commit_id_in_use if the id was given
// to another command, and as retry_undone if it has no id and may as well be a new command.
Result<std::vector<Outcome>> CommitOnce(std::span<const Ask> asks, Run run,
                                        const Workspace& workspace);
// `clear` is a head as of which the command is known to have no open or earlier run. An append then
// goes straight to an origin, which looks for later ones.
Result<Outcome> CommitOnce(const Ask& ask, Run run, const Workspace& workspace,
                           const std::optional<Snapshot>& clear = {});

// `resolved` is what Table::Resolve made of `version`. If that is a tag which has been removed,
// this gives the version that it named. The command can then only be a retry, so its drafter must
// fail with `resolved`.
Result<net::Version> ResolveForRetry(Table& table, std::string_view version,
                                     const Result<net::Version>& resolved);

// Call it once the outcome has reached the user.
void Settle(Table& table, const Outcome& outcome, const Workspace& workspace);

// Whether every version after that one has its rows and columns.
Result<bool> OnlyUpkeepSince(Table& table, const net::Version& earlier);

}  // namespace lacuna::publish
