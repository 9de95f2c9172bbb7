#include "cli/tier_options.h"

#include <cstdlib>
#include <iostream>
#include <mutex>

#include "base/file.h"
#include "base/hash.h"
#include "base/text.h"
#include "cli/command.h"

namespace lacuna::cli {
namespace {

Path DefaultStateDir() {
  if (const char* state = std::getenv("XDG_STATE_HOME"); state != nullptr && *state == '/') {
    return Path(state) / "lacuna";
  }
  const char* home = std::getenv("HOME");
  return Path(home == nullptr ? "/" : home) / ".local/state/lacuna";
}

}  // namespace

Result<std::vector<net::Address>> ParseAddresses(const std::vector<std::string>& texts) {
  std::vector<net::Address> addresses;
  for (const std::string& text : texts) {
    LACUNA_ASSIGN(addresses.emplace_back(), net::Address::Parse(text));
  }
  return addresses;
}

Result<net::TierOptions> LoadTierOptions(const ConnectionSettings& settings) {
  LACUNA_TRY(RequireSetting(!settings.origins.empty(), "origins"));
  LACUNA_TRY(RequireSetting(!settings.ca.empty(), "ca"));
  LACUNA_TRY(RequireSetting(!settings.cert.empty(), "cert"));
  LACUNA_TRY(RequireSetting(!settings.key.empty(), "key"));
  net::TierOptions options;
  LACUNA_ASSIGN(options.seeds, ParseAddresses(settings.origins));
  LACUNA_ASSIGN(options.tls, net::TlsContext::Load({settings.ca, settings.cert, settings.key}));
  return options;
}

void AddStateDirSetting(CLI::App& command, Path& state_dir) {
  if (command.get_option_no_throw("--state-dir") != nullptr) return;
  Setting(command, "state-dir", state_dir,
          "Where the tier, and files that were read, are remembered (default: "
          "~/.local/state/lacuna)");
}

// One machine may publish to several clusters that have tables of the same name.
Result<Path> UseStateDir(const ConnectionSettings& settings, const Path& state_dir,
                         net::TierOptions& options) {
  LACUNA_ASSIGN(const std::string authority, PosixFileSystem().ReadFile(settings.ca));
  const Path base = state_dir.empty() ? DefaultStateDir() : state_dir;
  Path folder = std::filesystem::absolute(base) / Sha256(authority).Hex().substr(0, 16);
  options.known_tiers = folder.string() + ".tiers";
  return folder;
}

void WaitOutRestarts(net::TierOptions& options, Duration patience) {
  options.restart_patience = patience;
  options.doubt_patience = std::chrono::seconds(1);  // The rest of that wait is part of `patience`.
  options.on_wait = [patience, told = std::make_shared<std::once_flag>()](const Error& cause) {
    std::call_once(*told, [&] {
      std::cerr << std::format("lacuna: waiting up to {} for origins: {}\n",
                               FormatDuration(patience), Printable(cause.message));
    });
  };
  options.on_stand_in = [](std::string_view cause) {
    std::cerr << std::format("lacuna: other origins stand in for {}\n", Printable(cause));
  };
}

}  // namespace lacuna::cli
