// An origin's settings. docs/origins.md explains how to choose them.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/file.h"
#include "net/address.h"
#include "net/append.h"
#include "net/tls/tls.h"
#include "net/wire.h"
#include "origin/bucket_options.h"
#include "origin/merger.h"

namespace lacuna::origin {

struct Options {
  Path data;
  std::shared_ptr<net::TlsContext> tls;
  net::Address listen;
  std::string advertise;  // This origin's address and name in the tier.
  std::optional<net::Address> metrics_listen;

  // etcd's members. With none, this is a lone origin with an embedded catalog.
  std::vector<net::Address> catalog;
  // The first members of a new tier. Later, only where to look for the others.
  std::vector<std::string> origins;
  net::Labels labels;  // A capacity of 0 stands for the size of the data's disk.
  // Where etcd's members stand, in the order of `catalog`. It serves only to tell operators.
  std::vector<net::Labels> catalog_labels;

  size_t threads = 0;             // For TLS. 0: one a core, up to 16.
  size_t transfers_max = 0;       // Reads served at once. 0: 16 a thread.
  size_t queue_max = 0;           // Reads waiting for a turn. 0: 128 a thread.
  uint64_t send_bytes_per_s = 0;  // To all hosts together. 0: no limit.
  uint64_t metadata_cache_bytes = uint64_t{256} << 20;
  // Uploads leave this much free, so that the catalog can still record an expiry.
  // Absent: 2% of the disk, up to 1 GB.
  std::optional<uint64_t> disk_reserve_bytes;

  std::optional<uint64_t> repair_bytes_per_s;        // Absent: whatever other traffic leaves free.
  Duration repair_after = std::chrono::minutes(1);   // An origin silent for this long is lost.
  std::optional<uint64_t> scrub_bytes_per_s;         // Absent: as fast as the interval needs.
  Duration scrub_interval = std::chrono::hours(24);  // From the start of one pass to the next.
  Duration staging_grace = std::chrono::days(7);
  BucketOptions bucket;

  net::AppendDrafter draft_append;  // The rules of publishing, which lie above this folder.
  MergerStarter start_merger;       // If it is empty, this origin merges nothing.
  // Called from any thread if a large database, which is checked while the origin serves, turns out
  // to be damaged. Only a start rebuilds it.
  std::function<void()> ask_for_restart = [] {};

  bool lone() const { return catalog.empty(); }
};

}  // namespace lacuna::origin
