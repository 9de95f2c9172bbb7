// What a backup or a restore has had to leave out, while it went on with the rest.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace lacuna::backup {

class Shortfall {
 public:
  void Add(Error cause) { causes_.push_back(std::move(cause)); }
  // Lists the causes, under the code and reason of the first. `command` is "backup" or "restore".
  Status Verdict(std::string_view command) const;

 private:
  std::vector<Error> causes_;
};

// Such as "t@1 to t@4, t@7".
std::string NameVersions(const std::string& table, const std::set<uint64_t>& numbers);

}  // namespace lacuna::backup
