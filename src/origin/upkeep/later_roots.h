// Roots beyond a table's head. They are the only trace of commits that the catalog and every ledger
// have lost, and need not be on the origins that hold those commits' files.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "origin/core.h"

namespace lacuna::origin {

inline constexpr std::string_view kLaterRootsPath = "/v1/tier/later-roots";  // For origins only.

struct LaterRoot {
  Digest id;
  uint64_t number = 0;
  // A publish that stopped just before its commit would have left the same.
  bool leased = false;
};

struct LaterRoots {
  uint64_t head = 0;  // The highest of any ledger that was asked.
  // Without those of publishes that their origin has watched from the start.
  std::vector<LaterRoot> roots;
  // A verdict for a shorter history leaves these beyond the head, and they are not lost. Their
  // numbers don't tell, since the history that was chosen takes those too.
  std::set<Digest> rejected;
};

// Notes the roots beyond `head` in the store's StoredRoots, and returns them. `copies` must have
// all of them.
StoredRoots::Roots SearchForRoots(BlobStore& store, const std::string& table, uint64_t head,
                                  const std::vector<BlobStore::Stored>& copies);

// The reply to kLaterRootsPath.
Result<std::string> ReportLaterRoots(Core& core, std::string_view request);

// Asks every member, and leaves out the roots that any knows to be rejected.
// Fails if so many are silent that they may have all copies of a root.
Result<LaterRoots> GatherLaterRoots(Core& core, const std::string& table);

}  // namespace lacuna::origin
