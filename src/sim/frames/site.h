// Simulates one origin that streams a live table to the hosts of one far site.
//
// It runs the product's own state machines (net/frames): a Window and Senders on the origin and on
// each relay, the origin's RelayTree, and each host's Receiver. Connections, the clock and the
// check of a frame's hashes are simulated. A run depends only on its scenario.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/clock.h"

namespace lacuna::sim::frames {

struct Fault {
  enum class Kind : uint8_t {
    kKill,   // Its connections close.
    kPause,  // It neither reads nor sends, until `lasts` is over.
    kCut,    // It can reach the origin and no other host, until then.
    kLie,    // It forges every frame that it passes on, until then.
  };

  Kind kind = Kind::kKill;
  size_t host = 0;  // Hosts join in the order of their numbers, so host 0 is the first root.
  Duration at{};
  Duration lasts = std::chrono::hours(1);
};

struct Scenario {
  size_t hosts = 100;
  size_t relaying_hosts = SIZE_MAX;  // The first so many offer to relay.
  // Besides those. Each wishes for the table at the origin and at host 0, and may not read it.
  size_t hosts_without_grant = 0;
  Duration round_trip = std::chrono::milliseconds(80);
  Duration frame_interval = std::chrono::milliseconds(100);
  size_t frame_bytes = 20'000;
  uint64_t window_bytes = uint64_t{4} << 20;
  Duration length = std::chrono::seconds(6);  // Frames are made for so long.
  std::vector<Fault> faults;
};

struct Outcome {
  struct Host {
    size_t frames = 0;  // Sound ones, of different versions.
    bool has_the_last = false;
    Duration slowest{};  // From a frame's making to its arrival.
  };

  size_t frames_made = 0;
  std::vector<Host> hosts;
  double copies_over_uplink = 0;  // For each frame.
  size_t roots_at_end = 0;
  size_t forged_frames_seen = 0;
  size_t frames_without_grant = 0;
  uint64_t sender_bytes_max = 0;  // Of any node: its window, and what each reader has yet to read.
};

Outcome Run(const Scenario& scenario);

}  // namespace lacuna::sim::frames
