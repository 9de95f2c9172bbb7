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
  return authority;
}

void AddLifetimeOption(CLI::App& command, std::chrono::seconds& lifetime) {
  DurationOption(
      command, "--lifetime",
      [&lifetime](Duration given) { lifetime = std::chrono::ceil<std::chrono::seconds>(given); },
      "How long certificates are valid");
}

}  // namespace lacuna::cli
