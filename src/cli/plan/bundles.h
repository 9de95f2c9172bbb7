// A folder for each machine, with its config and certificates.
#pragma once

#include <chrono>
#include <vector>

#include "base/file.h"
#include "base/result.h"
#include "cli/plan/machine_list.h"
#include "net/tls/authority.h"

namespace lacuna::cli {

struct BundleOptions {
  Path out;
  std::chrono::seconds lifetime{};
  bool renew = false;  // Replace even the certificates that still fit their lines.
};

// Writes `out`/NAME for each machine, and returns how many certificates it issued. It can be run
// again on a changed list. It refuses, before writing, a machine that has been shut out and a
// config that it did not write itself.
Result<size_t> WriteBundles(const std::vector<Machine>& machines, const net::Authority& authority,
                            const BundleOptions& options);

}  // namespace lacuna::cli
