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
  kNone,
};

// `holdings` is by member. If it is empty, every origin that ails is taken to lack the blob, so
// kNone and kOwner are certain and the others are worth a census.
Duty DutyOf(const std::string& self, const net::Placement& placement, const BlobId& blob,
            const Ailments& ailments, std::span<const Holding> holdings = {});

// The members that have the blob once repair has replaced those that are lost.
std::vector<size_t> KeepersOf(const net::Placement& placement, const BlobId& blob,
                              const Ailments& ailments);

}  // namespace lacuna::origin
