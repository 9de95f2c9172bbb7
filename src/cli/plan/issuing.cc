#include "cli/plan/issuing.h"

#include <iostream>

#include "base/text.h"
#include "cli/command.h"

namespace lacuna::cli {

Result<net::Authority> OpenOrCreateAuthority(const Path& folder) {
  const bool existed = net::Authority::Open(folder).ok();
  LACUNA_ASSIGN(net::Authority authority, net::Authority::OpenOrCreate(folder));
  if (!existed) {
    std::cerr << std::format("Created a new authority in {}. Keep it safe, and off the nodes.\n",
                             Printable(folder.string()));
  }
  LACUNA_TRY(authority.LearnRevocations(BundlesIn(folder / "..")));
  return authority;
}

std::vector<Path> BundlesIn(const Path& folder) {
  std::vector<Path> bundles;
  if (const auto names = PosixFileSystem().List(folder)) {
    for (const std::string& name : *names) bundles.push_back(folder / name);
  }
  return bundles;
}

void AddLifetimeOption(CLI::App& command, std::chrono::seconds& lifetime) {
  DurationOption(
      command, "--lifetime",
      [&lifetime](Duration given) { lifetime = std::chrono::ceil<std::chrono::seconds>(given); },
      "How long certificates are valid");
}

}  // namespace lacuna::cli
