// What an origin has to fetch and may drop, to bring its disk in line with its duties.
#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "origin/core.h"
#include "origin/upkeep/duty.h"
#include "origin/upkeep/sweep.h"

namespace lacuna::origin {

struct Chores {
  // Sorted, the most urgent comes first. Pages precede files: each stands for many.
  struct Missing {
    bool hopeless = false;  // No origin that answers has a sound copy. Trying can take long.
    size_t copies = 0;      // That the tier has, counted no further than a file needs.
    bool spread = false;    // They are not all in one failure domain.
    Duty duty = Duty::kOwner;
    std::string table;
    BlobId blob;

    auto operator<=>(const Missing&) const = default;
  };

  std::vector<Missing> missing;
  // Of the blobs that versions need. See net::OriginStatus.
  std::optional<uint64_t> fewest_copies;
  uint64_t exposed_blobs = 0;
  std::map<std::string, std::vector<BlobId>> surplus;  // By table.
};

// Adds those of one table. It asks other origins what they hold only where this one lacks a blob
// or may have to cover for another. `stages` is by name, and may have some that have ended.
void FindChores(Core& core, const std::string& table, const Inventory& inventory,
                const std::map<std::string, BlobSet>& stages, const Ailments& ailments,
                Chores& chores);

}  // namespace lacuna::origin
