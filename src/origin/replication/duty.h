// Which origins should hold a blob, given which of them are lost, full or behind.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "net/placement.h"
#include "origin/catalog/peers.h"
#include "origin/replication/copies.h"

namespace lacuna::origin {

// Among blobs with equally few copies, an origin fetches in this order: nobody covers for a
// stand-in, while an owner that falls behind gets helpers.
enum class Duty : uint8_t {
  kStandIn,  // In place of an origin that is lost, or that lacks the blob and is full.
  kOwner,
  kHelper,  // In place of an owner that lacks it and is behind, but only while copies are short.
  // Likewise for a file, if it has a holder at this site and whoever lacks it must fetch it from
  // another. Its copy goes once that origin has one.
  kNearHelper,
  kNone,
};

inline bool IsHelper(Duty duty) { return duty == Duty::kHelper || duty == Duty::kNearHelper; }

// `holdings` is by member. If it is empty, every origin that ails is taken to lack the blob, so
// kNone and kOwner are certain and the others are worth a census.
Duty DutyOf(const std::string& self, const net::Placement& placement, const BlobId& blob,
            const Ailments& ailments, std::span<const Holding> holdings = {});

// Whether an origin with this duty should fetch a blob that it lacks. The tier has so many `copies`
// of it, which are `spread` unless they are all in one domain. See Copies::IsCrowded().
bool IsDue(Duty duty, const net::Placement& placement, size_t copies, bool spread, bool crowded);

// The members that could be near helpers, best first. There is one at each site that still has an
// owner, and none for a page or in a tier without sites.
std::vector<size_t> NearHelpersOf(const net::Placement& placement, const BlobId& blob,
                                  const Ailments& ailments);

// The members that have the blob once repair has replaced those that are lost.
std::vector<size_t> KeepersOf(const net::Placement& placement, const BlobId& blob,
                              const Ailments& ailments);

}  // namespace lacuna::origin
