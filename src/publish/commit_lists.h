// `lacuna commit`: from staged lists, of one table or several, to one commit.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/result.h"
#include "net/tier.h"
#include "publish/head/commit.h"
#include "publish/workspace.h"

namespace lacuna::publish {

struct CommitListsRequest {
  std::vector<Path> lists;  // written by Stage(), perhaps on other machines
  std::string commit_id;    // the user's, or empty
  std::string publisher;    // the name in this process's certificate
};

// Gives `deliver` an outcome for each table, in the order of the lists. Until that has succeeded,
// the same command counts as a retry. Any error before it but outcome_unknown means that nothing
// was committed.
Status CommitLists(net::Tier& tier, const CommitListsRequest& request, const Workspace& workspace,
                   const std::function<Status(std::span<const Outcome>)>& deliver);

}  // namespace lacuna::publish
