// Counts and completes the copies of blobs across the tier.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "origin/replication/fetcher.h"
#include "origin/store/leases.h"

namespace lacuna::origin {

struct HoldRequest;
struct HoldReply;

// Thread-safe. Every copy that is counted has been held (BlobStore::Hold), so no sweep that is
// already under way removes it.
class Copies {
 public:
  Copies(BlobStore& store, Leases& leases, Peers& peers, Fetcher& fetcher)
      : store_(store), leases_(leases), peers_(peers), fetcher_(fetcher) {}

  // Succeeds once each blob is durable on as many active origins as the placement wants. Origins
  // fetch from each other what the publisher could not give them. Fails with kBlobsMissing,
  // kTooFewOrigins or kNoSpace.
  Status Ensure(const std::string& table, const std::vector<BlobId>& blobs,
                const std::string& stage);

  // Those of `blobs` that all of their owners have, none of which is this origin.
  std::vector<BlobId> HeldByOwners(const std::string& table, const std::vector<BlobId>& blobs);

  // This origin's part in both.
  Result<HoldReply> Hold(const HoldRequest& request);

 private:
  class Tally;

  BlobStore& store_;
  Leases& leases_;
  Peers& peers_;
  Fetcher& fetcher_;
};

}  // namespace lacuna::origin
