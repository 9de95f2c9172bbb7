// The copies of a table's former files that an expiry does not free: those that publishes have
// staged, and objects in the bucket that this tier will not delete.
#pragma once

#include <set>
#include <string>

#include "base/result.h"
#include "publish/head/table.h"

namespace lacuna::publish {

// For stages whose files a commit has taken. If it fails, they lapse after the staging grace.
Status EndStages(Table& table, std::set<std::string> stages);
// Staged lists and publishes in progress must then upload their files again.
Status EndAllStages(Table& table);

// Succeeds only if every origin has shown that there are no such copies. Otherwise it fails with
// could_not_tell, and says what they are and how to be rid of them.
Status CheckNoLeftovers(Table& table);

}  // namespace lacuna::publish
