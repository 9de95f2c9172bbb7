#include "cli/connection.h"

#include "cli/command.h"

namespace lacuna::cli {

void AddConnectionSettings(CLI::App& command, ConnectionSettings& settings) {
  Setting(command, "ca", settings.ca, "The authority's certificate");
  Setting(command, "cert", settings.cert, "This node's certificate");
  Setting(command, "key", settings.key, "This node's private key");
  Setting(command, "origins", settings.origins, "Addresses of origins, as HOST:PORT,...")
      ->delimiter(',')
      ->allow_extra_args(false);
}

}  // namespace lacuna::cli
