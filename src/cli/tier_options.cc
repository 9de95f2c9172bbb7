#include "cli/tier_options.h"

#include <iostream>
#include <mutex>

#include "base/text.h"
#include "cli/command.h"

namespace lacuna::cli {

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
