// A folder for each machine, with its config and certificates.
#pragma once

#include <chrono>
#include <functional>
#include <set>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/result.h"
#include "cli/config_file.h"
#include "cli/plan/machine_list.h"
#include "net/tls/authority.h"

namespace lacuna::cli {

struct BundleOptions {
  Path out;
  std::chrono::seconds lifetime{};
  bool renew = false;  // Replace even the certificates that still fit their lines.
};

struct BundleReport {
  size_t issued = 0;
  std::set<std::string> narrowed;  // Their earlier certificates allowed more, and are revoked.
  std::set<std::string> unlisted;  // They have a bundle with a valid certificate, but no line.
};

// Fails, with the lines' numbers, if `check` refuses the config that any machine would get.
using ConfigCheck = std::function<Status(net::Role, const SettingTexts&)>;
Status CheckConfigs(const std::vector<Machine>& machines, const ConfigCheck& check);

// Writes `out`/NAME for each machine. It can be run again on a changed list. It refuses, before
// writing, a machine that has been shut out and a config that it did not write itself.
Result<BundleReport> WriteBundles(const std::vector<Machine>& machines,
                                  const net::Authority& authority, const BundleOptions& options);

}  // namespace lacuna::cli
