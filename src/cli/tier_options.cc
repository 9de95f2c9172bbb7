#include "cli/tier_options.h"

#include "cli/command.h"

namespace lacuna::cli {

Result<net::TierOptions> LoadTierOptions(const ConnectionSettings& settings) {
  LACUNA_TRY(RequireSetting(!settings.origins.empty(), "origins"));
  LACUNA_TRY(RequireSetting(!settings.ca.empty(), "ca"));
  LACUNA_TRY(RequireSetting(!settings.cert.empty(), "cert"));
  LACUNA_TRY(RequireSetting(!settings.key.empty(), "key"));
  net::TierOptions options;
  for (const std::string& origin : settings.origins) {
    LACUNA_ASSIGN(options.seeds.emplace_back(), net::Address::Parse(origin));
  }
  LACUNA_ASSIGN(options.tls, net::TlsContext::Load({settings.ca, settings.cert, settings.key}));
  return options;
}

}  // namespace lacuna::cli
