// In a bucket, a request to delete can arrive long after its sender has lost the lock. So a name
// whose deletion may be on its way is *doomed*, and is never relied on again. A blob that is needed
// after all goes under its name with a '+' added.
#pragma once

#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "backup/place.h"
#include "base/result.h"

namespace lacuna::backup {

// To remove, the place must be locked. Only the const methods are thread-safe.
class Deletions {
 public:
  // Reads which names earlier backups have doomed.
  static Result<Deletions> Load(BackupPlace& place);

  bool IsDoomed(const std::string& name) const { return doomed_.contains(name); }
  std::string NameToWrite(std::string name) const;
  // Dooms the names first, and afterwards lifts that for each whose deletion is known to be over.
  Status Remove(const std::vector<std::string>& names, size_t jobs);

 private:
  explicit Deletions(BackupPlace& place) : place_(&place) {}
  Status Save();

  BackupPlace* place_;
  std::set<std::string> doomed_;
};

// Without the marks that NameToWrite() adds.
std::string_view FirstNameOf(std::string_view name);

}  // namespace lacuna::backup
