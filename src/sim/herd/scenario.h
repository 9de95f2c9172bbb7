// A herd to simulate, and what came of it. The defaults are the real size.
#pragma once

#include <cstddef>
#include <cstdint>

#include "net/schedule/tuning.h"

namespace lacuna::sim::herd {

enum class Workload : uint8_t {
  kHerd,     // Each host asks once, for every row group.
  kHistory,  // Each asks `queries` times, for files and three columns that it draws by Zipf's law.
  kSweep,    // Each reads half of the files, one after another, from a file of its own choice.
};

struct Scenario {
  Workload workload = Workload::kHerd;
  uint32_t queries = 4;
  uint32_t seed = 1;
  size_t threads = 1;  // It changes nothing but the time that the run takes.

  uint32_t hosts = 4000;
  uint32_t origins = 20;
  double host_mbit_s = 1000;
  double origin_mbit_s = 10'000;
  double delay_ms = 1;    // One way.
  double queue_ms = 10;   // Added by a full link.
  double framing = 1.06;  // Bytes on the wire for each byte of data.
  double host_cores = 2;
  bool peers = true;
  bool previews = true;         // Head replies bring metadata.
  bool connected_ahead = true;  // Far hosts have a connection to each origin.

  // So many of the hosts are at a far site, as the loners then are.
  uint32_t far_hosts = 0;
  double far_ms = 80;  // The round trip.
  double uplink_mbit_s = 1000;
  double uplink_queue_ms = 20;
  bool labelled = false;  // Hosts have their `site` set.
  double up_for_s = 2;    // How long the far hosts have run before the first query.
  // Each also counts as holding this many, which spreads the index. They are not told to it.
  uint64_t other_chunks = 0;

  // Each host wants 8 columns of every row group.
  uint32_t files = 10;
  uint32_t row_groups = 250;
  uint32_t columns = 8;  // With more, each host draws its own by Zipf's law.
  uint64_t chunk_bytes = 556'000;
  uint64_t footer_bytes = 500'000;
  double scan_mb_s = 600;
  double spread_floors = 0;  // The queries come over this time.

  // Shares of the hosts. They count in no figure but the origins' load.
  double paused = 0;  // At `fault_floors`, for good.
  double killed = 0;  // Likewise.
  double slow = 0;    // A tenth of the link speed.
  // Shares of the hosts, which do count.
  double capped = 0;    // They upload at a hundredth of the link speed.
  double evicting = 0;  // They lose their chunks as soon as they have answered.
  uint32_t origins_lost = 0;
  double fault_floors = 0.4;

  // Further hosts, each of which reads a file of its own some time during the herd.
  uint32_t loners = 0;

  net::Tuning tuning;

  double floor_s() const;
};

// Waits are in floors, and are of the near hosts unless they say otherwise.
struct Outcome {
  double p50 = 0;
  double p99 = 0;
  double max = 0;
  double far_p50 = 0;
  double far_p99 = 0;
  double far_metadata_p50 = 0;
  double copies_crossing = 0;  // Of the distinct bytes that the far hosts asked for.
  double far_mean_s = 0;
  double links_max = 0;
  double metadata_p50 = 0;  // Until the footers are in.
  double fill_p50 = 0;      // Until the last chunk is.
  double origin_copies = 0;
  double received_over_needed = 0;
  // Until the last answer: the shares of their links that the origins used.
  double origin_link_mean = 0;
  double origin_link_max = 0;
  double origin_requests_max_over_mean = 0;
  double requests_a_host = 0;
  double head_check_p99_ms = 0;
  double loner_max = 0;  // Over the loner's own floor.

  bool operator==(const Outcome&) const = default;
};

Outcome Simulate(const Scenario& scenario);

}  // namespace lacuna::sim::herd
