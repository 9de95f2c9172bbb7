#include "base/control_group.h"

#include <algorithm>
#include <fstream>
#include <string>

namespace lacuna {
namespace {

// Version 1 writes "no limit" as a number near 2^63.
constexpr int64_t kLimitMax = int64_t{1} << 60;

// Empty for "max", -1 and an absent file. `skip` numbers come before it.
std::optional<uint64_t> NumberIn(const Path& file, int skip = 0) {
  std::ifstream in(file);
  int64_t number = 0;
  for (int i = 0; i <= skip; ++i) in >> number;
  if (!in || number <= 0 || number > kLimitMax) return std::nullopt;
  return number;
}

void Lower(std::optional<uint64_t>& limit, std::optional<uint64_t> other) {
  if (other) limit = std::min(limit.value_or(*other), *other);
}

std::optional<uint64_t> Cores(std::optional<uint64_t> quota, std::optional<uint64_t> period) {
  if (!quota || !period) return std::nullopt;
  return (*quota + *period - 1) / *period;
}

void LowerTo(const Path& group, GroupLimits& limits) {
  for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
    Lower(limits.memory_bytes, NumberIn(group / name));
  }
  Lower(limits.cores, Cores(NumberIn(group / "cpu.max"), NumberIn(group / "cpu.max", 1)));
  Lower(limits.cores,
        Cores(NumberIn(group / "cpu.cfs_quota_us"), NumberIn(group / "cpu.cfs_period_us")));
}

}  // namespace

GroupLimits ReadGroupLimits(const Path& root) {
  GroupLimits limits;
  std::ifstream groups(root / "proc/self/cgroup");
  // Lines are as in "4:memory:/a/b", and version 2 names no controller.
  for (std::string number, controllers, path; std::getline(groups, number, ':') &&
                                              std::getline(groups, controllers, ':') &&
                                              std::getline(groups, path);) {
    // A container may have its own group mounted at the top, so every level is looked at.
    Path group = root / "sys/fs/cgroup" / controllers;
    LowerTo(group, limits);
    for (const Path& part : Path(path).relative_path()) LowerTo(group /= part, limits);
  }
  return limits;
}

}  // namespace lacuna
