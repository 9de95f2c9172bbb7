// Deletes the objects that the tier no longer needs. Nothing else can lose a file, so it does no
// more than gather the facts for rules.h, in the order that those ask for.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "origin/bucket/stubs.h"

namespace lacuna::origin {

// Not thread-safe.
class Reaper {
 public:
  // Whether a version or a publish needs each file, by a read of the catalog that begins after the
  // call. Fails if it can't be sure.
  using Wanted = std::function<Result<std::vector<bool>>(const std::string& table,
                                                         const std::vector<Digest>&)>;

  Reaper(Stubs& stubs, Objects& objects, ObjectLog& log, Duration grace, Wanted wanted)
      : stubs_(stubs), objects_(objects), log_(log), grace_(grace), wanted_(std::move(wanted)) {}

  // Deals with some objects. Returns false if there was nothing to do.
  Result<bool> Step();

 private:
  using Entries = std::vector<ObjectLog::Entry>;  // Of one table.

  // Finds the objects that were idle when the last process ended.
  Result<bool> ReviewSome();
  Status Reap(const Entries& idle);
  // Marks the `free` ones among `idle`, and returns those whose marks have stood for the grace. If
  // this tier is a copy of another's disks, that one's scrub can borrow them meanwhile.
  Result<Entries> GiveNotice(const Entries& idle, const Entries& free);
  // Returns those to let go.
  Result<Entries> Judge(const Entries& entries);

  Stubs& stubs_;
  Objects& objects_;
  ObjectLog& log_;
  const Duration grace_;
  const Wanted wanted_;
  std::map<ObjectName, Deadline> marked_since_;
  std::optional<TableFile> reviewed_through_ = TableFile();  // Absent once all are.
};

}  // namespace lacuna::origin
