// The files of a table that store values which it passes over, though a new copy would give them.
// That is so once a column has been dropped, and let in again.
#pragma once

#include <map>
#include <set>
#include <string>

#include "base/result.h"
#include "publish/change/change.h"
#include "sync/difference.h"
#include "sync/record.h"

namespace lacuna::sync {

struct UnreadValues {
  std::set<std::string> files;
  std::set<std::string> columns;  // the names that they are stored under
  // One of those files in which another name has come to mean another column, if there is one.
  std::string misleading;
};

// Reads every footer. Without `counts_absent`, only names that a column takes today count.
Result<UnreadValues> FindUnreadValues(publish::Table& table, const format::Root& head,
                                      bool counts_absent);

// A column may have been started again for a change of its type. It keeps the type that it has, or
// else takes that of the latest files. Takes the files whose values don't fit that out of `unread`.
// `read` has new copies of them all, among the others that the sync has read.
std::map<std::string, Record::Misfit> LeaveMisfitsOut(const format::Root& head,
                                                      const Difference& difference,
                                                      std::span<const publish::StagedFile> read,
                                                      UnreadValues& unread);

// Whether the cause of one of the record's misfits may have gone.
bool MayFitNow(const Record& record, const format::Root& head);
void TellOfMisfits(const Record& record, const publish::Workspace& workspace);

}  // namespace lacuna::sync
