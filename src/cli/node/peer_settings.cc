#include "cli/node/peer_settings.h"

#include "cli/command.h"

namespace lacuna::cli {

void AddPeerSettings(CLI::App& command, fill::PeerOptions& options) {
  Setting(command, "peers", options.enabled,
          "Exchange chunks with other hosts; false fetches only from origins (default true)");
  Setting(command, "peer-serve", options.serve,
          "Give chunks to other hosts; false only takes them, and opens no port (default true)");
  Setting(command, "peer-listen", options.listen,
          "ADDRESS:PORT for other hosts (default 0.0.0.0:0, any free port)");
  Setting(command, "peer-advertise", options.advertise,
          "ADDRESS:PORT that other hosts should dial, if it is not where this one listens");
  Setting(command, "site", options.site,
          "This machine's site; it prefers origins there, and its hosts act as one cache");
  Setting(command, "transient", options.transient,
          "This host may share its certificate, and is not missed when it goes (default false)");
  Setting(command, "peer-upload-rate", options.upload_bytes_per_second,
          "The most to send to other hosts each second, as in 20M (default: no limit)")
      ->transform(AsSize());
  Setting(command, "peer-upload-memory", options.upload_memory_bytes,
          "Memory for chunks on their way to other hosts (default 32 MiB)")
      ->transform(AsSize());
}

}  // namespace lacuna::cli
