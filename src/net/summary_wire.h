// What a host says of itself with its heartbeat, for operators to see. It has no SQL, and decides
// nothing. It is binary, since origins pass on and list tens of thousands of them.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <limits>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/result.h"

namespace lacuna::net {

inline constexpr size_t kSummaryBytesMax = 4096;
inline constexpr size_t kSummaryTextBytesMax = 64;
inline constexpr size_t kSummaryRefusalsMax = 4;
inline constexpr size_t kSummaryVersionsMax = 16;
// How far back a summary's counts and waits reach.
inline constexpr std::chrono::minutes kSummaryWindow{15};
// A refusal counts as a wait without end.
inline constexpr uint32_t kRefusedMs = std::numeric_limits<uint32_t>::max();

struct RefusalCount {
  std::string reason;
  uint32_t count = 0;

  bool operator==(const RefusalCount&) const = default;
};

// A version that the host has read as the latest.
struct VersionRead {
  std::string table;
  uint64_t number = 0;
  uint32_t age_s = 0;    // Since it last did.
  uint32_t wait_ms = 0;  // The longest of the queries that began within a minute of the first.

  bool operator==(const VersionRead&) const = default;
};

struct HostSummary {
  std::string release;
  std::string site;
  uint64_t certificate_expires_s = 0;  // Since 1970.
  uint64_t disk_bytes = 0;
  uint64_t disk_budget = 0;
  uint64_t disk_free_bytes = 0;
  bool damaged = false;  // It has lost its version floor, or keeps losing chunks.

  uint32_t answered = 0;
  uint32_t missing = 0;
  uint32_t stale = 0;
  // Of the answered. A delay is the part of a wait that the engine did not take.
  uint32_t wait_p50_ms = 0;
  uint32_t wait_p99_ms = 0;
  uint32_t delay_p50_ms = 0;
  std::vector<RefusalCount> refusals;  // The most common.
  std::vector<VersionRead> versions;   // Oldest first.
  // Empty unless the host is *transient*: it may share its certificate, and go without warning.
  std::string instance;

  bool operator==(const HostSummary&) const = default;
};

// Makes any text fit for a summary: printable, and short.
std::string SummaryText(std::string_view text);
// Below kRefusedMs.
uint32_t SummaryMs(Duration duration);

std::string EncodeSummary(const HostSummary& summary);
// Accepts only what is within the limits above, with printable text and valid names of tables.
// Bytes at the end are a later release's, and are ignored.
Result<HostSummary> DecodeSummary(std::string_view bytes);

// Makes room in a list of versions, oldest first, so that a busy table does not push out the
// others.
template <typename Item, typename TableOf>
void EraseOldestOfBusiest(std::vector<Item>& items, TableOf table_of) {
  std::map<std::string_view, size_t> counts;
  for (const Item& item : items) ++counts[table_of(item)];
  items.erase(std::ranges::max_element(
      items, {}, [&](const Item& item) { return counts.at(table_of(item)); }));
}

}  // namespace lacuna::net
